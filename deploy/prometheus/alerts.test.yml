# promtool test rules deploy/prometheus/alerts.test.yml
# In each test, the alert's condition is false for ten minutes and then true.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="rivenhall"}', values: 1x9 0x20 }
    alert_rule_test:
      - { alertname: RivenhallNodeDown, eval_time: 10m }
      - alertname: RivenhallNodeDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical, job: rivenhall }
            exp_annotations:
              summary: "The node does not answer."
              runbook: docs/operations/runbook.md#why-is-it-stuck

  - interval: 1m
    input_series:
      - { series: 'rivenhall_quorum_slack', values: 0x9 -1x20 }
    alert_rule_test:
      - { alertname: RivenhallNoQuorum, eval_time: 10m }
      - alertname: RivenhallNoQuorum
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Too few nodes are available to certify a message."
              runbook: docs/operations/runbook.md#lost-quorum

  - interval: 1m
    input_series:
      - { series: 'rivenhall_quorum_slack', values: 1x9 0x20 }
    alert_rule_test:
      - { alertname: RivenhallNoQuorumSlack, eval_time: 14m }
      - alertname: RivenhallNoQuorumSlack
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "One more failure stops certification."
              runbook: docs/operations/runbook.md#lost-quorum

  - interval: 1m
    input_series:
      - { series: 'rivenhall_ready', values: 0x9 0x20 }
      - { series: 'rivenhall_has_quorum', values: 0x9 1x20 }
    alert_rule_test:
      - { alertname: RivenhallNotReady, eval_time: 11m }
      - alertname: RivenhallNotReady
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The node has a quorum, but refuses publishes or is not current."
              runbook: docs/operations/runbook.md#why-is-it-stuck

  - interval: 1m
    input_series:
      - { series: 'rivenhall_member_connected{member="3"}', values: 1x9 0x20 }
    alert_rule_test:
      - { alertname: RivenhallMemberUnreachable, eval_time: 19m }
      - alertname: RivenhallMemberUnreachable
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, member: "3" }
            exp_annotations:
              summary: "Node 3 is unreachable."
              runbook: docs/operations/runbook.md#why-is-it-stuck

  - interval: 1m
    input_series:
      - { series: 'rivenhall_member_lag_seconds{member="3"}', values: 2x9 45x20 }
      - { series: 'rivenhall_member_connected{member="3"}', values: 1x9 1x20 }
    alert_rule_test:
      - { alertname: RivenhallMemberLagging, eval_time: 14m }
      - alertname: RivenhallMemberLagging
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, member: "3" }
            exp_annotations:
              summary: "Node 3 lags by over 30 seconds."
              runbook: docs/operations/runbook.md#why-is-it-stuck

  - interval: 1m
    input_series:
      - { series: 'rivenhall_chain_blocked_seconds{member="3"}', values: 60x9 60x20 }
      - { series: 'rivenhall_quorum_slack', values: -1x9 1x20 }
    alert_rule_test:
      - { alertname: RivenhallChainBlocked, eval_time: 10m }
      - alertname: RivenhallChainBlocked
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning, member: "3" }
            exp_annotations:
              summary: "The chain of node 3 is blocked."
              runbook: docs/operations/runbook.md#why-is-it-stuck

  - interval: 1m
    input_series:
      - { series: 'rivenhall_member_equivocated{member="3"}', values: 0x9 1x20 }
    alert_rule_test:
      - { alertname: RivenhallEquivocation, eval_time: 9m }
      - alertname: RivenhallEquivocation
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical, member: "3" }
            exp_annotations:
              summary: "Node 3 has signed two histories."
              runbook: docs/operations/runbook.md#compromised-node

  - interval: 1m
    input_series:
      - { series: 'rivenhall_chain_conflicts_total{member="3"}', values: 4x9 5x20 }
    alert_rule_test:
      - { alertname: RivenhallSequenceConflict, eval_time: 9m }
      - alertname: RivenhallSequenceConflict
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical, member: "3" }
            exp_annotations:
              summary: "Node 3 has reused a producer sequence for other content."
              runbook: docs/operations/runbook.md#compromised-node

  - interval: 1m
    input_series:
      - { series: 'rivenhall_member_faults_total{member="3"}', values: _x10 1x20 }
    alert_rule_test:
      - { alertname: RivenhallPeerFaults, eval_time: 9m }
      - alertname: RivenhallPeerFaults
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, member: "3" }
            exp_annotations:
              summary: "Node 3 has sent invalid messages."
              runbook: docs/operations/runbook.md#compromised-node

  - interval: 1m
    input_series:
      - { series: 'rivenhall_retention_holder_info{holder="node 3", firm="beta"}', values: 1x30 }
      - { series: 'rivenhall_publishing_stops_in_seconds', values: 900000x9 7200x9 780x9 }
    alert_rule_test:
      - { alertname: RivenhallRetentionHeld, eval_time: 11m }
      - alertname: RivenhallRetentionHeld
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: warning, holder: node 3, firm: beta }
            exp_annotations:
              summary: "Publishing stops in 2h 0m 0s: node 3 of beta holds data."
              runbook: docs/operations/runbook.md#full-disk
      - { alertname: RivenhallPublishingStopsSoon, eval_time: 20m }
      - alertname: RivenhallPublishingStopsSoon
        eval_time: 21m
        exp_alerts:
          - exp_labels: { severity: critical, holder: node 3, firm: beta }
            exp_annotations:
              summary: "Publishing stops in 13m 0s: node 3 of beta holds data."
              runbook: docs/operations/runbook.md#full-disk

  - interval: 1m
    input_series:
      - { series: 'rivenhall_firm_held_bytes{firm="beta"}', values: 10x9 60x20 }
      - { series: 'rivenhall_firm_share_bytes', values: 50x30 }
      - { series: 'rivenhall_consumer_never_connected{consumer="ledgr"}', values: 1x30 }
    alert_rule_test:
      - { alertname: RivenhallFirmOverShare, eval_time: 9m }
      - alertname: RivenhallFirmOverShare
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, firm: beta }
            exp_annotations:
              summary: "The held messages of beta exceed its share of the disk."
              runbook: docs/operations/runbook.md#full-disk
      - { alertname: RivenhallConsumerNeverConnected, eval_time: 1m }
      - alertname: RivenhallConsumerNeverConnected
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: warning, consumer: ledgr }
            exp_annotations:
              summary: "Consumer ledgr has never connected, and holds every message."
              runbook: docs/operations/runbook.md#full-disk

  - interval: 1m
    input_series:
      - { series: 'rivenhall_consumer_lag_messages{consumer="ledger"}', values: 9000x9 200000x20 }
    alert_rule_test:
      - { alertname: RivenhallConsumerStalled, eval_time: 19m }
      - alertname: RivenhallConsumerStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, consumer: ledger }
            exp_annotations:
              summary: "Consumer ledger is behind and is not catching up."
              runbook: docs/operations/runbook.md#full-disk

  - interval: 1m
    input_series:
      - { series: 'rivenhall_warnings', values: 0x9 1x20 }
    alert_rule_test:
      - { alertname: RivenhallStatusWarning, eval_time: 24m }
      - alertname: RivenhallStatusWarning
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "`rivenhall status` shows a warning."
              runbook: docs/operations/runbook.md#why-is-it-stuck

  - interval: 1m
    input_series:
      - { series: 'rivenhall_repaired_batches_total', values: 0x9 2x20 }
    alert_rule_test:
      - { alertname: RivenhallDiskDamage, eval_time: 9m }
      - alertname: RivenhallDiskDamage
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The disk or the archive has returned damaged data."
              runbook: docs/operations/runbook.md#lost-disk

  - interval: 1m
    input_series:
      - { series: 'rivenhall_archive_failing', values: 0x9 1x20 }
    alert_rule_test:
      - { alertname: RivenhallArchiveFailing, eval_time: 19m }
      - alertname: RivenhallArchiveFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The node cannot write or verify its archive."
              runbook: docs/operations/runbook.md#full-disk

  - interval: 1m
    input_series:
      - { series: 'rivenhall_tls_expiry_timestamp_seconds', values: 700000x9 600000x20 }
    alert_rule_test:
      - { alertname: RivenhallCertificateExpiring, eval_time: 9m }
      - alertname: RivenhallCertificateExpiring
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The node's TLS certificate expires within a week."
              runbook: docs/operations/runbook.md#expired-certificate

  - interval: 1m
    input_series:
      - series: 'rivenhall_client_tls_expiry_timestamp_seconds{client="ledger"}'
        values: 700000x9 600000x20
    alert_rule_test:
      - { alertname: RivenhallClientCertificateExpiring, eval_time: 9m }
      - alertname: RivenhallClientCertificateExpiring
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, client: ledger }
            exp_annotations:
              summary: "The TLS certificate of client ledger expires within a week."
              runbook: docs/operations/runbook.md#expired-certificate

  - interval: 1m
    input_series:
      - { series: 'rivenhall_receipt_latency_seconds_bucket{le="0.5"}', values: 0+10x9 90x20 }
      - { series: 'rivenhall_receipt_latency_seconds_bucket{le="5.0"}', values: 0+10x9 100+10x20 }
      - { series: 'rivenhall_receipt_latency_seconds_bucket{le="+Inf"}', values: 0+10x9 100+10x20 }
    alert_rule_test:
      - { alertname: RivenhallSlowReceipts, eval_time: 14m }
      - alertname: RivenhallSlowReceipts
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The p99 of receipts exceeds 1 s."
              runbook: docs/operations/runbook.md#why-is-it-stuck

  - interval: 1m
    input_series:
      - { series: 'rivenhall_disk_stalled', values: 0x9 1x20 }
    alert_rule_test:
      - { alertname: RivenhallDiskStalled, eval_time: 9m }
      - alertname: RivenhallDiskStalled
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "A write or sync of the log does not finish."
              runbook: docs/operations/runbook.md#why-is-it-stuck
