//! `subscribe --exec`: runs a command for each group of lines, and commits what it has taken.

use std::io::ErrorKind;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rivenhall_client::{Client, Consumer, Error, Subscriber};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::time::{Instant, timeout, timeout_at};

use super::subscribe::{COMMIT_INTERVAL, MessageLine, STOP_TIMEOUT, explain_error};

/// A group ends with the line that reaches this size. A failure repeats at most that much.
const MAX_GROUP_BYTES: usize = 8 << 20;

/// A group ends this long after its first line, or with the response that is then being read. It is
/// about what starting a command takes.
const LINGER: Duration = Duration::from_millis(10);

pub(super) struct CommandRunner<'a> {
    pub(super) command: &'a str,
    pub(super) client: &'a Client,
    pub(super) subscriber: Subscriber,
    pub(super) consumer: Option<&'a Consumer>,
    pub(super) remaining_count: u64,
}

impl CommandRunner<'_> {
    /// Returns whether `stop_signal` has ended it. A running command then has [`STOP_TIMEOUT`].
    pub(super) async fn run(mut self, stop_signal: impl Future) -> Result<bool> {
        let (mut stop_signal, mut lines) = (std::pin::pin!(stop_signal), Vec::new());
        while self.remaining_count > 0 {
            lines.clear();
            let read_result = tokio::select! {
                biased;
                _ = &mut stop_signal => return Ok(true),
                result = self.read_group(&mut lines) => result,
            };
            let mut delivery = std::pin::pin!(self.deliver_group(&lines));
            tokio::select! {
                result = &mut delivery => result?,
                _ = &mut stop_signal => {
                    timeout(STOP_TIMEOUT, delivery).await.unwrap_or(Ok(()))?;
                    return Ok(true);
                }
            }
            match read_result {
                Err(Error::EndOfSubscription) => break,
                result => result.map_err(explain_error)?,
            }
        }
        Ok(false)
    }

    /// The group may be empty, since the cursor also advances past filtered messages.
    async fn read_group(&mut self, lines: &mut Vec<u8>) -> Result<(), Error> {
        let mut deadline = Instant::now() + COMMIT_INTERVAL;
        while self.remaining_count > 0 && lines.len() < MAX_GROUP_BYTES {
            let message = match self.subscriber.try_read_message() {
                Some(message) => message,
                None => match timeout_at(deadline, self.subscriber.read_message()).await {
                    Ok(message) => message?,
                    Err(_) => break,
                },
            };
            if lines.is_empty() {
                deadline = Instant::now() + LINGER;
            }
            let cursor = self.subscriber.cursor().to_token(self.client.committee());
            let line = MessageLine::new(&message, cursor);
            serde_json::to_writer(&mut *lines, &line).expect("a Vec accepts any write");
            lines.push(b'\n');
            self.remaining_count -= 1;
        }
        Ok(())
    }

    async fn deliver_group(&self, lines: &[u8]) -> Result<()> {
        if !lines.is_empty() {
            run_command(self.command, lines).await.with_context(|| {
                let line_count = lines.iter().filter(|&&byte| byte == b'\n').count();
                format!(
                    "--exec {:?} failed, so its {line_count} lines are not committed",
                    self.command
                )
            })?;
        }
        Ok(self.consumer.map_or(Ok(()), |consumer| consumer.commit(self.subscriber.cursor()))?)
    }
}

async fn run_command(command: &str, input: &[u8]) -> Result<()> {
    let mut shell = Command::new("/bin/sh");
    let mut child = shell.args(["-c", command]).stdin(Stdio::piped()).kill_on_drop(true).spawn()?;
    let mut stdin = child.stdin.take().expect("it is piped");
    let write_input = async move {
        match stdin.write_all(input).await {
            // Only the exit status decides, whether or not the pipe could hold the unread lines.
            Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error),
            _ => Ok(()),
        }
    };
    let ((), status) = tokio::try_join!(write_input, child.wait())?;
    ensure!(status.success(), "{status}");
    Ok(())
}
