//! Nodes join and leave while the other faults occur (M7, M9, M11).

use rand::RngExt;
use rand::seq::IteratorRandom;
use rivenhall_protocol::{
    AddedFirm, AddedNode, Change, Committee, DurableState, GovernanceReport, NodeId,
};

use crate::checks::LogModel;
use crate::clients::start_producer;
use crate::config::{create_governance_key, create_key};
use crate::machine::{self, DiskLoss};
use crate::network::schedule_reconnection;
use crate::random::MILLISECOND;
use crate::world::{World, trace};

/// A valid change that keeps f, so that the run's faults stay within it.
pub(super) fn draw_member_change(
    world: &mut World,
    committee: &Committee,
    report: &GovernanceReport,
) -> Option<Change> {
    let World { config, random, .. } = world;
    let mut change = Change::default();
    if config.has_removals && committee.size() < config.node_count {
        let (id, firm) = (NodeId(committee.size() as u16), config.get_firm_name(committee.size()));
        if committee.get_firm_nodes(&firm).is_empty() {
            let governance_key = create_governance_key(&firm).public_key();
            change
                .added_firms
                .insert(firm.clone(), AddedFirm { ca_certificate: String::new(), governance_key });
        }
        let region = config.settings.regions.get(id.index()).cloned().unwrap_or_default();
        let public_key = create_key(id).public_key();
        change.learners.push(AddedNode {
            id,
            firm,
            public_key,
            region,
            peer_address: String::new(),
        });
    }
    let learners =
        committee.node_ids().filter(|&it| committee.is_member(it) && !committee.is_voter(it));
    change.promoted_nodes.extend(learners.filter(|_| random.random_bool(0.7)));
    let voter_count = committee.voter_count() + change.promoted_nodes.len();
    if config.has_removals && voter_count > 3 * committee.genesis().max_faulty() + 1 {
        // The shards of an absent member need their honest holders (M13).
        let is_liar = config.is_deleting || random.random_bool(0.6);
        let candidates = committee.voter_ids().filter(|&it| config.is_faulty(it) == is_liar);
        change.removed_nodes.extend(candidates.choose(random));
    }
    let open_chains = committee
        .node_ids()
        .filter(|&it| committee.is_removed(it) && committee.get_seal(it).is_none());
    if let Some(chain) = open_chains.choose(random) {
        change.seals.extend(report.create_seal(chain, &change, committee));
    }
    let retirement = Change { retires_earlier_epochs: true, ..Change::default() };
    if config.has_removals
        && retirement.validate(committee).is_ok()
        && random.random_bool(if change == Change::default() { 0.7 } else { 0.3 })
    {
        change = retirement;
    }
    change.validate(committee).is_ok().then_some(change)
}

/// Operators start each added node, and stop each honest removed one once its peers have left its epoch.
pub(super) fn follow_members(world: &mut World) {
    for node in world.committee.node_ids() {
        let index = node.index();
        // A succession that only a liar holds may not stay decided (M4).
        let is_known =
            world.list_honest_voters().any(|it| it.log.replayed_state.committee().contains(node));
        if is_known && world.machines[index].log.replayed_state.node() != node {
            trace!(world, "node {node} joins");
            let admission =
                world.committee.find_admission(node).expect("it has been added").clone();
            let log = LogModel::new(DurableState::new(admission.clone(), node));
            world.machines[index].admission = admission;
            let machine = &mut world.machines[index];
            (machine.is_member, machine.log, machine.disk_loss) =
                (true, log, Some(DiskLoss::Evident));
            machine::start_process(world, index);
            let name = format!("joiner-{node}").parse().expect("the name is valid");
            world.waiting_producers.push((node, name));
        }
        let has_left = |it: &machine::Machine| {
            it.node == node || it.log.replayed_state.entered_committee().is_removed(node)
        };
        let machine = &world.machines[index];
        if machine.is_member
            && !machine.is_faulty
            && world.committee.is_removed(node)
            && world.list_honest_voters().all(has_left)
        {
            trace!(world, "node {node} leaves");
            machine::stop_process(world, index);
            world.machines[index].is_member = false;
        }
        schedule_reconnection(world, index, 50 * MILLISECOND);
    }
    let committee = world.committee.clone();
    for (node, name) in
        Vec::from_iter(world.waiting_producers.extract_if(.., |it| committee.is_voter(it.0)))
    {
        start_producer(world, name, vec![node], 4);
    }
    // M9: an approved seal stops its chain until the firms decide it or approve another.
    let has_seal = |machine: &machine::Machine| {
        let report =
            machine.process.as_ref().map(|it| it.replica.status_view().get_governance_report());
        let mut ballots = report.iter().flat_map(|it| &it.ballots);
        ballots.any(|it| it.proposal.change.as_ref().is_some_and(Change::awaits_all_voters))
    };
    // M4: so does a succession that only a liar or a lost write has held.
    let is_behind = |machine: &machine::Machine| {
        machine.log.replayed_state.committee().epoch() < committee.epoch()
    };
    if world.is_healed()
        && world.random.random_ratio(1, 8)
        && (world.list_honest_voters().any(has_seal) || world.list_honest_voters().all(is_behind))
    {
        super::governance::propose_change(world);
    }
    world.schedule(250 * MILLISECOND, follow_members);
}
