# Alerts for the nodes of one firm, scraped as the job "rivenhall". See docs/operations/monitoring.md.
groups:
  - name: rivenhall
    rules:
      - alert: RivenhallNodeDown
        expr: up{job="rivenhall"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The node does not answer."
          runbook: docs/operations/runbook.md#why-is-it-stuck

      - alert: RivenhallNoQuorum
        expr: rivenhall_quorum_slack < 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Too few nodes are available to certify a message."
          runbook: docs/operations/runbook.md#lost-quorum

      - alert: RivenhallNoQuorumSlack
        expr: rivenhall_quorum_slack == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "One more failure stops certification."
          runbook: docs/operations/runbook.md#lost-quorum

      - alert: RivenhallNotReady
        expr: rivenhall_ready == 0 and rivenhall_has_quorum == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The node has a quorum, but refuses publishes or is not current."
          runbook: docs/operations/runbook.md#why-is-it-stuck

      - alert: RivenhallDiskStalled
        expr: rivenhall_disk_stalled == 1
        labels: { severity: critical }
        annotations:
          summary: "A write or sync of the log does not finish."
          runbook: docs/operations/runbook.md#why-is-it-stuck

      - alert: RivenhallMemberUnreachable
        expr: rivenhall_member_connected == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.member }} is unreachable."
          runbook: docs/operations/runbook.md#why-is-it-stuck

      - alert: RivenhallMemberLagging
        expr: rivenhall_member_lag_seconds > 30 and rivenhall_member_connected == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.member }} lags by over 30 seconds."
          runbook: docs/operations/runbook.md#why-is-it-stuck

      - alert: RivenhallChainBlocked
        expr: rivenhall_chain_blocked_seconds > 30 and ignoring (member) rivenhall_quorum_slack >= 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The chain of node {{ $labels.member }} is blocked."
          runbook: docs/operations/runbook.md#why-is-it-stuck

      - alert: RivenhallEquivocation
        expr: rivenhall_member_equivocated == 1
        labels: { severity: critical }
        annotations:
          summary: "Node {{ $labels.member }} has signed two histories."
          runbook: docs/operations/runbook.md#compromised-node

      - alert: RivenhallSequenceConflict
        expr: increase(rivenhall_chain_conflicts_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Node {{ $labels.member }} has reused a producer sequence for other content."
          runbook: docs/operations/runbook.md#compromised-node

      - alert: RivenhallPeerFaults
        # The series of a reason first appears with a count above 0.
        expr: >-
          increase(rivenhall_member_faults_total[15m]) > 0
          or (rivenhall_member_faults_total unless rivenhall_member_faults_total offset 15m)
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.member }} has sent invalid messages."
          runbook: docs/operations/runbook.md#compromised-node

      - alert: RivenhallRetentionHeld
        expr: rivenhall_retention_holder_info * ignoring (holder, firm) group_left rivenhall_publishing_stops_in_seconds < 3 * 86400
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Publishing stops in {{ $value | humanizeDuration }}: {{ $labels.holder }} of {{ $labels.firm }} holds data."
          runbook: docs/operations/runbook.md#full-disk

      - alert: RivenhallPublishingStopsSoon
        expr: rivenhall_retention_holder_info * ignoring (holder, firm) group_left rivenhall_publishing_stops_in_seconds < 3600
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Publishing stops in {{ $value | humanizeDuration }}: {{ $labels.holder }} of {{ $labels.firm }} holds data."
          runbook: docs/operations/runbook.md#full-disk

      - alert: RivenhallFirmOverShare
        expr: rivenhall_firm_held_bytes > ignoring (firm) group_left rivenhall_firm_share_bytes
        labels: { severity: warning }
        annotations:
          summary: "The held messages of {{ $labels.firm }} exceed its share of the disk."
          runbook: docs/operations/runbook.md#full-disk

      - alert: RivenhallConsumerNeverConnected
        expr: rivenhall_consumer_never_connected == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Consumer {{ $labels.consumer }} has never connected, and holds every message."
          runbook: docs/operations/runbook.md#full-disk

      - alert: RivenhallConsumerStalled
        expr: rivenhall_consumer_lag_messages > 100000 and deriv(rivenhall_consumer_lag_messages[5m]) >= 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Consumer {{ $labels.consumer }} is behind and is not catching up."
          runbook: docs/operations/runbook.md#full-disk

      - alert: RivenhallStatusWarning
        expr: rivenhall_warnings > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "`rivenhall status` shows a warning."
          runbook: docs/operations/runbook.md#why-is-it-stuck

      - alert: RivenhallDiskDamage
        expr: rivenhall_damaged_batches > 0 or increase(rivenhall_repaired_batches_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The disk or the archive has returned damaged data."
          runbook: docs/operations/runbook.md#lost-disk

      - alert: RivenhallArchiveFailing
        expr: rivenhall_archive_failing == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The node cannot write or verify its archive."
          runbook: docs/operations/runbook.md#full-disk

      - alert: RivenhallCertificateExpiring
        expr: rivenhall_tls_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: critical }
        annotations:
          summary: "The node's TLS certificate expires within a week."
          runbook: docs/operations/runbook.md#expired-certificate

      - alert: RivenhallClientCertificateExpiring
        expr: rivenhall_client_tls_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The TLS certificate of client {{ $labels.client }} expires within a week."
          runbook: docs/operations/runbook.md#expired-certificate

      - alert: RivenhallSlowReceipts
        expr: histogram_quantile(0.99, rate(rivenhall_receipt_latency_seconds_bucket[5m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of receipts exceeds 1 s."
          runbook: docs/operations/runbook.md#why-is-it-stuck
