//! A temporary working directory with reserved ports, and a four-node `rivenhall dev` cluster in it.

use std::ops::Deref;
use std::path::{Path, PathBuf};

use rivenhall_api::CommitteeFile;
use rivenhall_node::provision::{
    ClusterPlan, PORTS_PER_NODE, PortReservation, generate_cluster, reserve_ports,
};
use rivenhall_protocol::Cursor;
use rustix::process::{Pid, Signal, test_kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::process::{CommandResult, Process, send_signal, wait_until};

pub(crate) const NODE_COUNT: usize = 4;

pub(crate) struct Workspace {
    directory: TempDir,
    ports: PortReservation,
}

impl Workspace {
    pub(crate) fn new() -> Self {
        Self::with_node_count(NODE_COUNT)
    }

    pub(crate) fn with_node_count(node_count: usize) -> Self {
        let ports = reserve_ports(node_count * PORTS_PER_NODE).unwrap();
        Self { directory: TempDir::new().unwrap(), ports }
    }

    /// A workspace with the files of a cluster that is not running.
    pub(crate) async fn generate() -> Self {
        let workspace = Self::new();
        workspace
            .run(&(workspace.format_dev_command() + " --generate-only"))
            .await
            .expect_success();
        workspace
    }

    /// Like [`Self::generate`], with limits that allow a disk budget of 16 MiB.
    pub(crate) fn generate_with_small_ranges() -> Self {
        Self::generate_small_cluster(NODE_COUNT)
    }

    /// It also reserves the ports of one more node.
    pub(crate) fn generate_small_cluster(node_count: usize) -> Self {
        Self::generate_with_spare_ports(node_count, 1)
    }

    pub(crate) fn generate_with_spare_ports(node_count: usize, spare_node_count: usize) -> Self {
        let workspace = Self::with_node_count(node_count + spare_node_count);
        let mut plan = ClusterPlan::new_local(node_count, 2, workspace.base_port()).unwrap();
        plan.limits.range_bytes = 256 << 10;
        generate_cluster(&plan, workspace.directory.path()).unwrap();
        workspace
    }

    /// Nodes 0 and 1 belong to firm-0, and nodes 2 and 3 to firm-1.
    pub(crate) fn format_dev_command(&self) -> String {
        format!(
            "dev --nodes {NODE_COUNT} --nodes-per-firm 2 --dir . --base-port {}",
            self.base_port()
        )
    }

    pub(crate) fn base_port(&self) -> u16 {
        self.ports.first_port()
    }

    pub(crate) fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join(name)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.directory.path().read_dir().unwrap().next().is_none()
    }

    pub(crate) fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub(crate) fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(name), content).unwrap();
    }

    /// Makes `name` the only consumer of node 0.
    pub(crate) fn declare_consumer(&self, name: &str) {
        let config = self.read_file("node-0/node.toml");
        self.write_file(
            "node-0/node.toml",
            config.replace("consumers = []", &format!("consumers = ['{name}']")),
        );
    }

    /// Lets `node` delete messages that no consumer has committed.
    pub(crate) fn enable_discarding(&self, node: usize) {
        let name = format!("node-{node}/node.toml");
        let [old, new] = [false, true].map(|value| format!("discard_unread_messages = {value}"));
        self.write_file(&name, self.read_file(&name).replace(&old, &new));
    }

    pub(crate) fn create_cursor_token(&self, ids: &[&str]) -> String {
        let path = self.get_path("committee.toml");
        let (_, committee) = CommitteeFile::load_with_committee(&path).unwrap();
        Cursor::from_iter(ids.iter().map(|id| id.parse().unwrap())).to_token(&committee)
    }

    pub(crate) fn spawn(&self, arguments: &str) -> Process {
        Process::spawn(self.directory.path(), arguments)
    }

    pub(crate) async fn run(&self, arguments: &str) -> CommandResult {
        self.spawn(arguments).finish_with_input("").await
    }

    pub(crate) fn spawn_node(&self, node: usize) -> Process {
        self.spawn(&format!("node run --config node-{node}/node.toml"))
    }

    /// `profile` is the directory of the profile, such as `node-0` or `firm-0`.
    pub(crate) fn spawn_publisher(&self, profile: &str, flags: &str) -> Process {
        self.spawn(&format!("publish --profile {profile}/client.toml --subject test {flags}"))
    }

    pub(crate) async fn publish(&self, profile: &str, flags: &str, input: &str) -> CommandResult {
        self.spawn_publisher(profile, flags).finish_with_input(input).await
    }

    /// Waits for `expected_count` messages, and asserts that no further one follows.
    pub(crate) async fn read_messages(
        &self,
        node: usize,
        flags: &str,
        expected_count: usize,
    ) -> Vec<Value> {
        let command = format!("subscribe --profile node-{node}/client.toml {flags}");
        let messages =
            self.run(&format!("{command} --count {expected_count}")).await.expect_json_lines();
        assert_eq!(messages.len(), expected_count);
        let replay = self.run(&format!("{command} --idle-timeout 300ms")).await.expect_success();
        assert_eq!(replay.lines().nth(expected_count), None);
        messages
    }

    pub(crate) async fn wait_for_status(
        &self,
        node: usize,
        field: &str,
        expected: impl Into<Value>,
    ) {
        let expected = expected.into();
        self.wait_until_status(node, |status| status[field] == expected).await;
    }

    pub(crate) async fn wait_until_status(&self, node: usize, condition: impl Fn(&Value) -> bool) {
        let command = format!("status --json --profile node-{node}/client.toml");
        wait_until(async || {
            let result = self.run(&command).await;
            result.status == Some(0) && condition(&result.expect_json_lines()[0])
        })
        .await;
    }
}

pub(crate) struct Cluster {
    pub(crate) dev: Process,
    /// Indexed by node ID.
    pub(crate) node_pids: Vec<u32>,
    pub(crate) workspace: Workspace,
}

impl Cluster {
    pub(crate) async fn start() -> Self {
        Self::start_in(Workspace::new()).await
    }

    pub(crate) async fn start_in(workspace: Workspace) -> Self {
        let command = workspace.format_dev_command();
        Self::start_with(workspace, &command).await
    }

    pub(crate) async fn start_with(workspace: Workspace, command: &str) -> Self {
        let mut dev = workspace.spawn(command);
        let pid_index = dev.read_line().await.split_whitespace().position(|name| name == "PID");
        let mut node_pids = Vec::new();
        for _ in 0..NODE_COUNT {
            let row = dev.read_line().await;
            node_pids
                .push(row.split_whitespace().nth(pid_index.unwrap()).unwrap().parse().unwrap());
        }
        while !dev.read_line().await.starts_with("ready") {}
        Self { dev, node_pids, workspace }
    }

    /// Sends SIGKILL, and waits until `dev` has collected the exit status.
    pub(crate) async fn kill_node(&self, node: usize) {
        send_signal(self.node_pids[node], Signal::KILL);
        wait_until(async || !self.has_process(node)).await;
    }

    pub(crate) fn has_process(&self, node: usize) -> bool {
        test_kill_process(Pid::from_raw(self.node_pids[node].cast_signed()).unwrap()).is_ok()
    }
}

impl Deref for Cluster {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}
