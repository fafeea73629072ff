# Bugs by mechanism

One file per bug, `NAME.md`: how it showed, its cause and its fix. A file describes the code of its time, so it may name rules that are gone.
The groups are model-labelled. The [known issues](../../docs/usage/known-issues.md) list what is still open.

## Producer numbers

Reservations, checks and copies, which [tokens](../decisions/tokens.md) have replaced.

- [batch_interval_starves_named_producer](batch_interval_starves_named_producer.md)
- [bulk_traffic_starves_named_producer](bulk_traffic_starves_named_producer.md): checks expired behind the node's own batches
- [burst_two_contents](burst_two_contents.md)
- [clearance_outlives_receipt](clearance_outlives_receipt.md): a waiting message was sent after its number had a receipt
- [clock_error_blocks_failover](clock_error_blocks_failover.md): a corrected clock error kept refusing running producers
- [closed_node_reports_producer_expired](closed_node_reports_producer_expired.md)
- [copy_overtakes_predecessor](copy_overtakes_predecessor.md)
- [exempt_flood_starves_named_producer](exempt_flood_starves_named_producer.md)
- [fingerprints_block_small_node](fingerprints_block_small_node.md) (fixed by tokens)
- [fingerprints_fill_all_disks](fingerprints_fill_all_disks.md)
- [large_committee_lacks_next_sequence](large_committee_lacks_next_sequence.md): `GetProducer` timed out before the next probe
- [lease_after_receipt](lease_after_receipt.md): a number with a receipt got a second content
- [moving_producer_repeats_takeovers](moving_producer_repeats_takeovers.md) (fixed by tokens)
- [recovering_node_compares_retries](recovering_node_compares_retries.md): a recovering node answered from its old log
- [recovering_sibling_blocks_producer](recovering_sibling_blocks_producer.md): an unopened recovery blocked a producer for good
- [recovery_forgets_conflicts](recovery_forgets_conflicts.md): a snapshot resets the count of conflicts
- [retry_too_old_ignores_sibling](retry_too_old_ignores_sibling.md)
- [retry_waits_for_other_message](retry_waits_for_other_message.md): without a quorum, the retry of a confirmed message got no response
- [returning_siblings_hold_each_other](returning_siblings_hold_each_other.md)
- [rotating_client_prevents_takeover](rotating_client_prevents_takeover.md): retries at several siblings kept resetting the timer for a withheld token
- [round_trip_increase](round_trip_increase.md)
- [second_content_after_disk_loss](second_content_after_disk_loss.md)
- [sibling_cut_two_contents](sibling_cut_two_contents.md): two siblings without a link certified two contents
- [skipped_number_too_old](skipped_number_too_old.md): a skipped number was reported as delivered
- [slow_link_blocks_named_producers](slow_link_blocks_named_producers.md): a round trip above 2 s allows no reservation (fixed by tokens)
- [slow_sibling_delays_named_producer](slow_sibling_delays_named_producer.md) (fixed by tokens)
- [stale_expected_sequence](stale_expected_sequence.md): the "next free number" already had a receipt
- [stale_next_sequence](stale_next_sequence.md): `producer show` named a used number as free
- [stale_sequence_gap](stale_sequence_gap.md): a correct number got a final `SEQUENCE_GAP`
- [superseded_batch_two_contents](superseded_batch_two_contents.md): a sibling reused the number of a batch that an opening then certified
- [two_instances_two_contents](two_instances_two_contents.md): two instances of a producer certified two contents under one number
- [unnamed_producer_reorder](unnamed_producer_reorder.md): a name renewal reordered a producer's messages
- [unsent_batch_two_contents](unsent_batch_two_contents.md): a returning node adds a second content (fixed by tokens)
- [unsent_order_splits_siblings](unsent_order_splits_siblings.md) (fixed by tokens)

## Limits on producers

The state that outlives messages.

- [added_chain_lowers_firm_expiry](added_chain_lowers_firm_expiry.md): partly open
- [existing_producer_hits_limit](existing_producer_hits_limit.md)
- [failover_producers_block_chain](failover_producers_block_chain.md)
- [new_producer_waits_for_large_peer](new_producer_waits_for_large_peer.md)
- [producer_limit_blocks_chain](producer_limit_blocks_chain.md)
- [producers_fill_every_disk](producers_fill_every_disk.md)

## Confirmation

Receipts and reports (B9).

- [announcement_voids_receipt](announcement_voids_receipt.md)
- [causal_order_after_disk_loss](causal_order_after_disk_loss.md)
- [certificate_deleted_before_receipt](certificate_deleted_before_receipt.md)
- [evidence_voids_receipt](evidence_voids_receipt.md)
- [old_disk_loses_receipt](old_disk_loses_receipt.md)
- [orphaned_message](orphaned_message.md)
- [recovering_node_confirms_nothing](recovering_node_confirms_nothing.md)
- [region_cut_withholds_receipt](region_cut_withholds_receipt.md)
- [restart_withholds_receipt](restart_withholds_receipt.md): a restarted node without a quorum refused a confirmed message's retry
- [superseded_report_loses_message](superseded_report_loses_message.md)

## Recovery and forks

Lost, old and empty disks (S1 to S7).

- [backup_holds_unsynced_vote](backup_holds_unsynced_vote.md)
- [empty_clone_forks_chain](empty_clone_forks_chain.md): a running node took over both rounds of its replacement
- [empty_start_poisons_intact_disks](empty_start_poisons_intact_disks.md): one start without volumes stopped the committee
- [last_commit_forks_chain](last_commit_forks_chain.md)
- [old_disk_forks_id](old_disk_forks_id.md): an old disk beside `f` faults forks a message ID (open)
- [old_disk_stops_firm](old_disk_stops_firm.md): one equivocation stops its firm's honest nodes (without a majority on one branch, until a seal)
- [opening_exceeds_pending_limit](opening_exceeds_pending_limit.md): peers had no space for a recovered node's opening
- [openings_fill_pending_limit](openings_fill_pending_limit.md): an outage left a chain closed for good
- [liar_supersedes_handovers](liar_supersedes_handovers.md): a liar's ordinary reopening stopped its firm, as O4 allows
- [retired_opening_blocks_entry](retired_opening_blocks_entry.md): one liar could stop the committee at a retirement
- [retired_opening_blocks_voter](retired_opening_blocks_voter.md): an absent voter or a learner kept an opening that its peers ignore
- [recovery_blames_healthy_node](recovery_blames_healthy_node.md): a recovered node blamed a healthy one
- [recovery_exceeds_quota](recovery_exceeds_quota.md): superseded batches blocked the recovery of a small node
- [restore_creates_evidence](restore_creates_evidence.md): a declared restore made an honest node an equivocator
- [revealed_old_disk_voids_adoption](revealed_old_disk_voids_adoption.md)
- [second_empty_start_stops_committee](second_empty_start_stops_committee.md)
- [successive_disk_losses](successive_disk_losses.md): replaced disks lost an absent member's message

## Snapshots

Skipping deleted history (G5).

- [added_node_deletes_outlines](added_node_deletes_outlines.md): no peer could attest a snapshot after a node was added
- [handover_blocks_joiner](handover_blocks_joiner.md): an added node needed `--rejoin` after a sibling took over its chain
- [liar_holds_snapshot](liar_holds_snapshot.md): a partly abandoned liar made a snapshot wait (still possible beside a much smaller budget)
- [lost_base_blocks_recovery](lost_base_blocks_recovery.md)
- [moving_floor_blocks_rejoin](moving_floor_blocks_rejoin.md): deletion overtook every snapshot transfer, without a warning
- [recovery_holds_stable_history](recovery_holds_stable_history.md): a replaced disk filled with stable history
- [rejoin_outlives_catch_up](rejoin_outlives_catch_up.md): `--rejoin` stayed in effect on a current node
- [rejoin_skips_available](rejoin_skips_available.md): `--rejoin` skipped messages that peers could supply
- [snapshot_over_slow_link](snapshot_over_slow_link.md): a slow chunk was requested again every 500 ms

## Retention and disk space

Releases, holders, consumers and budgets (G1 to G6).

- [abandoned_consumer_state](abandoned_consumer_state.md): a listed holder lost its unread messages
- [abandonment_outlives_catch_up](abandonment_outlives_catch_up.md): a current consumer stayed abandoned
- [brief_empty_start_freezes_release](brief_empty_start_freezes_release.md)
- [carry_garbage_is_held](carry_garbage_is_held.md)
- [caught_up_node_misses_absent_release](caught_up_node_misses_absent_release.md)
- [clock_shortens_replay](clock_shortens_replay.md)
- [consumer_stuck_after_lost_disk](consumer_stuck_after_lost_disk.md)
- [disk_full_without_holder](disk_full_without_holder.md)
- [expired_node_stops_consumers](expired_node_stops_consumers.md)
- [filtered_consumer_stuck_after_lost_disk](filtered_consumer_stuck_after_lost_disk.md)
- [full_node_misses_entry](full_node_misses_entry.md): open
- [full_node_refuses_commits](full_node_refuses_commits.md)
- [full_volume_after_consumer_commit](full_volume_after_consumer_commit.md)
- [full_volume_blocks_deletion](full_volume_blocks_deletion.md)
- [late_message_blocks_catch_up](late_message_blocks_catch_up.md)
- [lost_segment_blocks_deletion](lost_segment_blocks_deletion.md)
- [lowered_budget_fills_node](lowered_budget_fills_node.md)
- [new_consumer_stops_publishing](new_consumer_stops_publishing.md): a new consumer held the replay history
- [recovery_waits_for_waiting_consumer](recovery_waits_for_waiting_consumer.md)
- [reinstate_does_not_hold](reinstate_does_not_hold.md): peers deleted what a reinstated node lacked
- [reload_discard_log](reload_discard_log.md)
- [replay_retention_starts_early](replay_retention_starts_early.md)
- [restart_forgets_peer_release](restart_forgets_peer_release.md)
- [restart_forgets_stable](restart_forgets_stable.md)
- [restore_drops_lagging_hold](restore_drops_lagging_hold.md): a restored consumer without a commit held nothing old
- [restore_revives_abandonment](restore_revives_abandonment.md): a restore abandoned a consumer again
- [restore_revives_node_abandonment](restore_revives_node_abandonment.md): a restore abandoned a reinstated node again
- [returning_node_misses_absent_release](returning_node_misses_absent_release.md)
- [returning_node_waits_for_waiting_consumer](returning_node_waits_for_waiting_consumer.md) (fixed by tokens)
- [share_refusal_names_wrong_remedy](share_refusal_names_wrong_remedy.md)
- [unread_shards_fill_disk](unread_shards_fill_disk.md)

## Damage to the log

Read errors, failed syncs and repairs.

- [bad_sector_stops_node](bad_sector_stops_node.md)
- [damaged_superseded_batch_not_repaired](damaged_superseded_batch_not_repaired.md)
- [failed_rename_leaks_segment](failed_rename_leaks_segment.md)
- [failed_sync_is_retried](failed_sync_is_retried.md)
- [repaired_damage_returns](repaired_damage_returns.md)
- [scrub_skips_carry_files](scrub_skips_carry_files.md)
- [scrub_skips_metadata](scrub_skips_metadata.md)
- [scrub_skips_outlines](scrub_skips_outlines.md)
- [segment_and_index_crash_loop](segment_and_index_crash_loop.md)
- [transient_read_error_discards_log](transient_read_error_discards_log.md)
- [truncated_segment_stops_node](truncated_segment_stops_node.md)
- [unreadable_spare_stops_start](unreadable_spare_stops_start.md)

## The archive

Uploads, generations, indexes and outages.

- [added_archive_refused_after_restart](added_archive_refused_after_restart.md)
- [adoption_keeps_lost_range](adoption_keeps_lost_range.md)
- [altered_archive_index](altered_archive_index.md): An altered index reordered or hid messages
- [archive_absent_retry_too_old](archive_absent_retry_too_old.md): A retry got `TOO_OLD_TO_COMPARE` during an outage
- [archive_copy_with_truncated_parts](archive_copy_with_truncated_parts.md)
- [archive_copy_without_parts](archive_copy_without_parts.md)
- [archive_filter_drops_producer](archive_filter_drops_producer.md): An index that was missing during one upload hid its producers
- [archive_gap_hides_history](archive_gap_hides_history.md): One gap hid everything archived before it
- [archive_ignores_older_generation](archive_ignores_older_generation.md)
- [archive_last_index_lost](archive_last_index_lost.md): Losing the newest indexes hid the whole archive
- [archive_layout_false_gap](archive_layout_false_gap.md): 404s at a start made the archive count as deleted
- [archive_mac_downgrade](archive_mac_downgrade.md)
- [archive_missing_part_cached](archive_missing_part_cached.md): One read during an outage blocked replays
- [archive_of_later_epoch](archive_of_later_epoch.md): After a disk loss, an index with the chain of a new node counted as lost
- [archive_outage_moves_base](archive_outage_moves_base.md): 3 s of 404s blocked a later recovery
- [archive_retry_search_limit](archive_retry_search_limit.md): A retry gave up after 512 indexes
- [archive_unmounted_at_start](archive_unmounted_at_start.md): An unmounted archive was taken for a new one
- [certificate_from_sibling_archive](certificate_from_sibling_archive.md)
- [disk_loss_unmounted_archive](disk_loss_unmounted_archive.md): An empty disk, or an archive without chunks, still accepted a bare mount point
- [forged_archive_patch](forged_archive_patch.md): A node served a batch that no member had signed
- [late_mount_after_recovery_hides_history](late_mount_after_recovery_hides_history.md)
- [log_damage_ignores_archive](log_damage_ignores_archive.md): A damaged batch was not read from the node's own archive
- [lost_disk_accepts_stale_archive](lost_disk_accepts_stale_archive.md)
- [lost_index_blocks_retry](lost_index_blocks_retry.md): An index that was lost for good blocked a retry forever
- [lost_index_hides_older_generation](lost_index_hides_older_generation.md)
- [lost_index_undoes_repair](lost_index_undoes_repair.md)
- [new_archive_stalls](new_archive_stalls.md): One flipped bit stopped a new archive, and then publishing
- [new_archive_unnamed_holder](new_archive_unnamed_holder.md): A node that a new archive filled named no holder
- [new_archive_url_deletes](new_archive_url_deletes.md): A new URL inherited the old archive's heights
- [rebuilt_index_hides_retry](rebuilt_index_hides_retry.md)
- [reinstate_ignores_archive_start](reinstate_ignores_archive_start.md): `reinstate` hid a deletion on a node with an archive
- [rejoin_refuses_own_archive](rejoin_refuses_own_archive.md)
- [removed_archive_blocks_recovery](removed_archive_blocks_recovery.md): peers without their archives attested no snapshot
- [replaced_generation_blocks_new_disk](replaced_generation_blocks_new_disk.md)
- [replaced_generation_reports_lost_index](replaced_generation_reports_lost_index.md)
- [replay_leaves_working_archive](replay_leaves_working_archive.md)
- [restart_deletes_despite_lost_archive](restart_deletes_despite_lost_archive.md): A restart deleted the log although the archive was lost
- [scrub_skips_new_chunks](scrub_skips_new_chunks.md): The archive's scrub fell behind, and skipped new chunks
- [silent_archive_blocks_filtered_log_reads](silent_archive_blocks_filtered_log_reads.md): Replays from a silent archive blocked filtered reads of the log
- [silent_archive_delays_repaired_read](silent_archive_delays_repaired_read.md): A silent archive delayed the read of a batch that peers had repaired
- [silent_archive_stops_delivery](silent_archive_stops_delivery.md): A silent archive stopped deliveries
- [slow_archive_fails_certificate](slow_archive_fails_certificate.md)
- [slow_archive_repeats_uploads](slow_archive_repeats_uploads.md): On a slow link, uploads timed out together
- [staged_index_blocks_move](staged_index_blocks_move.md)
- [stale_archive_copy_stops_uploads](stale_archive_copy_stops_uploads.md): An old copy of the archive stopped uploads
- [unchanged_url_hides_missing_parts](unchanged_url_hides_missing_parts.md)
- [unreadable_part_stops_uploads](unreadable_part_stops_uploads.md)

## Read order and cursors

Replays, `until` and the earliest cursor.

- [archive_outage_reorders_replay](archive_outage_reorders_replay.md): 0.7 s of 404s reordered a replay
- [backup_history_unreadable](backup_history_unreadable.md): a restored backup served none of its messages
- [backup_until_fails](backup_until_fails.md)
- [earliest_fails_during_deletion](earliest_fails_during_deletion.md)
- [earliest_selects_stale_node](earliest_selects_stale_node.md)
- [earliest_skips_restored_archive](earliest_skips_restored_archive.md)
- [earliest_skips_retained](earliest_skips_retained.md): `--from earliest` skipped messages that another node of the profile had
- [earliest_skips_retained_history](earliest_skips_retained_history.md)
- [late_mount_reorders](late_mount_reorders.md): A late mount showed a cancellation without its order
- [remove_orphans_drops_live_entry](remove_orphans_drops_live_entry.md): `--remove-orphans` removed a message that was delivered later
- [replay_limit_reorders_requirement](replay_limit_reorders_requirement.md)
- [replay_misorders_after_disk_losses](replay_misorders_after_disk_losses.md)
- [replay_repeats_across_generations](replay_repeats_across_generations.md)
- [resumed_cursor_not_attached](resumed_cursor_not_attached.md): a restarted application's cancellation preceded the order that it had read
- [unanswered_archive_blocks_earliest](unanswered_archive_blocks_earliest.md) (open)
- [until_maximum_shows_copies](until_maximum_shows_copies.md): an end of 2^64-1 showed both copies of a message
- [until_maximum_stalls](until_maximum_stalls.md)
- [until_overshoot](until_overshoot.md): a bounded read showed messages beyond its end
- [until_reorder](until_reorder.md): a bounded read showed a cancellation before its order

## Upgrades

Data and state that an earlier release has left.

- [absent_member_exceeds_share](absent_member_exceeds_share.md)
- [previous_release_opens_data](previous_release_opens_data.md)
- [upgrade_backlog_blocks_recovery](upgrade_backlog_blocks_recovery.md)
- [upgrade_drops_lagging_hold](upgrade_drops_lagging_hold.md)
- [upgrade_forgets_stable](upgrade_forgets_stable.md) (open)
- [upgrade_producers_block_chain](upgrade_producers_block_chain.md)

## Slow links and catch-up

Timeouts that a slow transfer exceeded, and nodes that stayed behind.

- [liars_fake_congestion](liars_fake_congestion.md): open
- [saturated_committee_stalls](saturated_committee_stalls.md): open
- [catch_up_over_limited_link](catch_up_over_limited_link.md)
- [digest_over_limited_link](digest_over_limited_link.md)
- [follower_never_catches_up](follower_never_catches_up.md)
- [keepalive_behind_buffered_data](keepalive_behind_buffered_data.md)
- [margin_differs_between_nodes](margin_differs_between_nodes.md): partly open
- [node_keepalive_ends_slow_download](node_keepalive_ends_slow_download.md)
- [publish_over_limited_link](publish_over_limited_link.md)
- [ready_after_pause](ready_after_pause.md): a node that resumed from a pause reported that it was ready and current
- [ready_behind_slow_link](ready_behind_slow_link.md): a node stayed ready however far it was behind
- [receipts_over_limited_link](receipts_over_limited_link.md)
- [replay_over_limited_link](replay_over_limited_link.md)
- [silent_peer_toggles_detour](silent_peer_toggles_detour.md)
- [slow_cold_start](slow_cold_start.md) (fixed)
- [slow_disk_replay_never_starts](slow_disk_replay_never_starts.md)
- [unready_replay_over_limited_link](unready_replay_over_limited_link.md)

## TLS, permissions and reloads

Certificates, handshakes and configuration.

- [certificate_of_other_firm](certificate_of_other_firm.md)
- [cleartext_read_as_tls](cleartext_read_as_tls.md)
- [connection_flood](connection_flood.md)
- [duplicate_endpoint_node](duplicate_endpoint_node.md)
- [foreign_committee_profile](foreign_committee_profile.md)
- [interrupted_renewal](interrupted_renewal.md)
- [listen_change_blocks_revocation](listen_change_blocks_revocation.md)
- [many_sources_abort_handshakes](many_sources_abort_handshakes.md)
- [port_swap_blocks_revocation](port_swap_blocks_revocation.md)
- [renewal_by_owner_fails](renewal_by_owner_fails.md)
- [renewal_destroys_linked_key](renewal_destroys_linked_key.md)
- [renewal_drops_acl](renewal_drops_acl.md)
- [renewal_drops_group_access](renewal_drops_group_access.md)
- [renewal_follows_foreign_link](renewal_follows_foreign_link.md)
- [revocation_replaces_symlink](revocation_replaces_symlink.md)

## Clients that affect each other

Fairness and memory in the node's API.

- [flood_suspends_other_clients](flood_suspends_other_clients.md)
- [idle_node_refuses_overloaded](idle_node_refuses_overloaded.md)
- [invalid_request_memory](invalid_request_memory.md)
- [live_filter_waits_for_replay](live_filter_waits_for_replay.md)
- [patterns_block_other_clients](patterns_block_other_clients.md)
- [reflection_memory](reflection_memory.md)
- [stalled_subscriptions_block_receipts](stalled_subscriptions_block_receipts.md)

## Outcomes, timeouts and failover

The Rust and Python clients.

- [added_sender_ends_subscription](added_sender_ends_subscription.md): a failed request for the history is reported as an invalid response (fixed)
- [closed_subscriber_drops_cursor](closed_subscriber_drops_cursor.md)
- [conflict_reported_as_unknown](conflict_reported_as_unknown.md)
- [epoch_change_refuses_private_message](epoch_change_refuses_private_message.md): a proof of another epoch is reported as an invalid response (fixed)
- [flush_fails_beside_slow_sibling](flush_fails_beside_slow_sibling.md)
- [flush_ignores_refused_commit](flush_ignores_refused_commit.md)
- [flush_ignores_stalled_sync](flush_ignores_stalled_sync.md)
- [flush_in_signal_handler](flush_in_signal_handler.md)
- [flush_uses_stale_failure](flush_uses_stale_failure.md)
- [fork_child_deadlock](fork_child_deadlock.md)
- [handler_join_deadlock](handler_join_deadlock.md)
- [idle_timeout_during_restart](idle_timeout_during_restart.md): `get_current_cursor` failed at once while a node restarted
- [idle_timeout_in_partition](idle_timeout_in_partition.md): a node that was cut off confirmed that it was current
- [idle_timeout_slow_reader](idle_timeout_slow_reader.md)
- [infinite_dependency_timeout](infinite_dependency_timeout.md)
- [interrupted_calls](interrupted_calls.md)
- [long_timeout_delays_failover](long_timeout_delays_failover.md)
- [outage_delays_failover](outage_delays_failover.md)
- [refused_after_unknown](refused_after_unknown.md): a producer reported "refused" for a message that it had sent
- [reserved_refusal_is_delivered](reserved_refusal_is_delivered.md): `SEQUENCE_RESERVED` was "refused" for a delivered message
- [subscriber_stays_on_slow_node](subscriber_stays_on_slow_node.md)
- [system_exit_hides_refusal](system_exit_hides_refusal.md)

## Streams, signals and shutdown

The command line's input and output, and stopping a node.

- [append_under_flock](append_under_flock.md)
- [closed_input_certifies_empty_message](closed_input_certifies_empty_message.md)
- [closed_output_commits](closed_output_commits.md)
- [closed_output_exits_zero](closed_output_exits_zero.md)
- [closed_pipe_hides_failed_node](closed_pipe_hides_failed_node.md)
- [graceful_stop_cancels_calls](graceful_stop_cancels_calls.md)
- [interrupted_until_exits_zero](interrupted_until_exits_zero.md)
- [lines_byte_order_mark](lines_byte_order_mark.md)
- [long_lines_wait_for_reader](long_lines_wait_for_reader.md)
- [nonblocking_output_fails](nonblocking_output_fails.md)
- [pipe_partial_line](pipe_partial_line.md)
- [read_only_output_commit](read_only_output_commit.md)
- [shared_descriptor_partial_line](shared_descriptor_partial_line.md)
- [shutdown_with_hung_sync](shutdown_with_hung_sync.md)
- [slow_disk_fails_shutdown](slow_disk_fails_shutdown.md)
- [socket_output_commit](socket_output_commit.md)
- [stop_signal_ignored](stop_signal_ignored.md)
- [version_ignores_unusable_output](version_ignores_unusable_output.md)
- [java_close_deadlock](java_close_deadlock.md): two actions on futures closed their client, and waited for each other

## Recipes and procedures

Documented steps that failed as written.

- [adoption_recipe_corrupts_environment](adoption_recipe_corrupts_environment.md)
- [chart_accepts_invalid_values](chart_accepts_invalid_values.md): an upgrade without `clients` revoked every client
- [consumer_recipe_skips_after_restore](consumer_recipe_skips_after_restore.md)
- [deployment_guide_stops](deployment_guide_stops.md)
- [filtered_commit_recipe](filtered_commit_recipe.md)
- [publish_recipe_never_ends](publish_recipe_never_ends.md)
- [refusal_recipe_drops_order](refusal_recipe_drops_order.md)
- [restore_accepts_bare_mount](restore_accepts_bare_mount.md)
- [restore_deletes_backup_history](restore_deletes_backup_history.md)
- [restore_leaves_partial_copy](restore_leaves_partial_copy.md)
- [restore_runbook_no_space](restore_runbook_no_space.md): the runbook's restore did not fit the volume
- [restore_runs_inside_backup](restore_runs_inside_backup.md): a node ran inside its backup
- [restore_with_deletions_accepts_bare_mount](restore_with_deletions_accepts_bare_mount.md)
- [skipped_init_procedure_fails](skipped_init_procedure_fails.md): the remedy for a skipped `node init` did not work
- [subscribe_recipe_livelock](subscribe_recipe_livelock.md)

## The ledger example

Its outbox, its restore and its database.

- [application_commit_not_durable](application_commit_not_durable.md)
- [conflicts_depend_on_collation](conflicts_depend_on_collation.md)
- [failover_revives_old_limit](failover_revives_old_limit.md)
- [init_ignores_used_numbers](init_ignores_used_numbers.md)
- [limit_survives_rollback](limit_survives_rollback.md)
- [migration_marks_unsent_rows](migration_marks_unsent_rows.md)
- [order_fails_but_is_paid](order_fails_but_is_paid.md)
- [order_fails_on_unwritable_output](order_fails_on_unwritable_output.md)
- [paused_instance_keeps_locks](paused_instance_keeps_locks.md)
- [pruned_outbox_renumbers_rows](pruned_outbox_renumbers_rows.md)
- [released_dump_skips_migration](released_dump_skips_migration.md)
- [repeat_before_restore_pays_twice](repeat_before_restore_pays_twice.md)
- [repeat_during_restore_pays_twice](repeat_during_restore_pays_twice.md)
- [repeated_limit_after_restore](repeated_limit_after_restore.md)
- [repeated_limit_outlives_lost_limit](repeated_limit_outlives_lost_limit.md)
- [repeated_order_gets_other_key](repeated_order_gets_other_key.md)
- [restore_accepts_conflicting_row](restore_accepts_conflicting_row.md)
- [restore_drops_equal_limit](restore_drops_equal_limit.md)
- [restore_drops_unasked_limit](restore_drops_unasked_limit.md)
- [restore_fails_on_own_conflict](restore_fails_on_own_conflict.md)
- [restore_forgets_request_id](restore_forgets_request_id.md)
- [restore_ignores_unknown_key](restore_ignores_unknown_key.md)
- [restore_misses_delayed_publish](restore_misses_delayed_publish.md)
- [restore_partial_profile](restore_partial_profile.md)
- [restore_redirects_cancellation](restore_redirects_cancellation.md)
- [restore_relimits_backup_order](restore_relimits_backup_order.md)
- [restore_reuses_epoch](restore_reuses_epoch.md)
- [restore_selects_wrong_limit](restore_selects_wrong_limit.md)

## Tests

Bugs of the simulator and the scenarios.

- [progress_check_ignores_late_seal](progress_check_ignores_late_seal.md)
- [retention_scenario_needs_fast_machine](retention_scenario_needs_fast_machine.md)
- [simulator_forgets_clock_jump](simulator_forgets_clock_jump.md)
