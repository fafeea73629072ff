//! The demo's progress: bars on a terminal, and plain lines anywhere else.

use std::fmt::Display;
use std::time::Instant;

use anyhow::Result;
use indicatif::{
    HumanCount, MultiProgress, ProgressBar, ProgressDrawTarget, ProgressFinish, ProgressStyle,
};
use rivenhall_protocol::{Committee, NodeId};
use tokio::sync::watch;

use crate::output::print_line;

const BAR_TEMPLATE: &str = "{prefix:>26} {bar:36.cyan/blue} {human_pos:>6}/{human_len}";
const PLAIN_LINE_PERCENTAGES: [u64; 5] = [20, 40, 60, 80, 100];

pub(super) struct Progress {
    start_time: Instant,
    instruction_count: u64,
    certified_count: watch::Sender<u64>,
    display: MultiProgress,
    certified_bar: ProgressBar,
    /// Indexed by node ID.
    applied_bars: Vec<ProgressBar>,
}

impl Progress {
    pub(super) fn new(committee: &Committee, instruction_count: u64) -> Self {
        let display = MultiProgress::with_draw_target(ProgressDrawTarget::stdout());
        let style = ProgressStyle::with_template(BAR_TEMPLATE).expect("the template is valid");
        let add_bar = |label: String| {
            (display.add(ProgressBar::new(instruction_count)))
                .with_style(style.clone())
                .with_prefix(label)
                .with_finish(ProgressFinish::AndClear)
        };
        Self {
            start_time: Instant::now(),
            instruction_count,
            certified_count: watch::Sender::new(0),
            certified_bar: add_bar("certified".to_owned()),
            applied_bars: (committee.node_ids())
                .map(|node| {
                    add_bar(format!("applied at node {node} ({})", committee.firm_name(node)))
                })
                .collect(),
            display,
        }
    }

    pub(super) fn instruction_count(&self) -> u64 {
        self.instruction_count
    }

    pub(super) fn record_certified(&self) {
        self.certified_count.send_modify(|count| *count += 1);
        self.certified_bar.inc(1);
    }

    pub(super) fn set_applied(&self, node: NodeId, applied_count: u64) {
        self.applied_bars[node.index()].set_position(applied_count);
    }

    /// The certified instructions that the member of `node` has not applied.
    pub(super) fn get_lag(&self, node: NodeId) -> HumanCount {
        let applied_count = self.applied_bars[node.index()].position();
        HumanCount(self.certified_bar.position().saturating_sub(applied_count))
    }

    pub(super) async fn wait_until_certified(&self, percent: u64) {
        let mut receiver = self.certified_count.subscribe();
        let result = receiver.wait_for(|count| count * 100 >= self.instruction_count * percent);
        result.await.expect("`self` holds the sender");
    }

    pub(super) fn print_event(&self, event: impl Display) -> Result<()> {
        let elapsed_seconds = self.start_time.elapsed().as_secs_f64();
        self.display.suspend(|| print_line(format_args!("[{elapsed_seconds:4.1} s] {event}")))
    }

    /// Prints the progress as lines if the bars are hidden.
    pub(super) async fn print_plain_lines(&self) -> Result<()> {
        if self.display.is_hidden() {
            let total = HumanCount(self.instruction_count);
            for percent in PLAIN_LINE_PERCENTAGES {
                self.wait_until_certified(percent).await;
                self.print_event(format_args!("  {percent}% of {total} instructions certified"))?;
            }
        }
        Ok(())
    }
}
