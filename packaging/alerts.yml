# Prometheus alert rules. They assume the job name "ordo"; docs/guides/operations.md has the scrape configuration.
groups:
  - name: ordo
    rules:
      - alert: OrdoSiteDown
        expr: up{job="ordo"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: OrdoSiteNotReady
        expr: ordo_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve; run ordo status there."
      - alert: OrdoMajorityAtRisk
        expr: >-
          2 * (count by (instance) (ordo_site_state{state!="active"} unless on (instance, site) ordo_site_is_standby == 1) + 1)
          >= count by (instance) (ordo_site_state unless on (instance, site) ordo_site_is_standby == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees no active site beyond a majority."
      - alert: OrdoCommitsSlow
        expr: histogram_quantile(0.99, rate(ordo_commit_duration_seconds_bucket[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The commit p99 at {{ $labels.instance }} is above 500 ms."
      - alert: OrdoSequencerUnstable
        expr: increase(ordo_view_changes_total[15m]) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The sequencer changes often; the log of {{ $labels.instance }} explains each change."
      - alert: OrdoOverloaded
        expr: rate(ordo_overload_refusals_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses updates as overload."
      - alert: OrdoAbortsFrequent
        expr: rate(ordo_transactions_aborted_total[5m]) > 1 + 0.1 * (rate(ordo_transactions_certified_total[5m]) + rate(ordo_transactions_replayed_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Many transactions abort; see ordo_hot_rows."
      - alert: OrdoLogSyncSlow
        expr: histogram_quantile(0.99, rate(ordo_log_sync_duration_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is slow."
      - alert: OrdoDiskFilling
        expr: ordo_disk_free_bytes < 0.2 * ordo_disk_size_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has under 20% free."
      - alert: OrdoDiskFullSoon
        expr: predict_linear(ordo_disk_free_bytes[1h], 4 * 3600) < 2^30
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} will refuse updates for lack of disk space within 4 hours."
      - alert: OrdoStoreDiscarded
        expr: ordo_discarded_stores > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has replaced damaged, differing or lost rows; see its log and data/discarded."
      - alert: OrdoCertificateExpiring
        expr: ordo_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 60 days."
      - alert: OrdoPeerRefused
        expr: rate(ordo_peer_refusals_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses a peer with a foreign certificate or a duplicate site id."
      - alert: OrdoLoginsFailing
        expr: rate(ordo_authentication_failures_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Logins fail at {{ $labels.instance }}."
      - alert: OrdoArchiveFailing
        expr: ordo_archive_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot archive; ordo status has the cause."
      - alert: OrdoArchiveGap
        expr: ordo_archive_gap == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.instance }} lacks entries after the latest backup; take a new backup."
      - alert: OrdoArchiveRemoved
        expr: sum by (job) (ordo_archive_enabled) < sum by (job) (ordo_archive_enabled offset 1d)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Fewer sites archive than a day ago; check archive.directory of a replaced site."
      - alert: OrdoBackupOld
        expr: time() - max by (job) (ordo_last_backup_timestamp_seconds) > min by (job) (ordo_backup_max_age_seconds)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No site has taken a backup within backup.max_age."
      - alert: OrdoSlotBehind
        expr: max by (job, slot) (ordo_slot_retained_bytes / ignoring (slot) group_left ordo_slot_retention_bytes) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Replication slot {{ $labels.slot }} has used over half of its retention."
      - alert: OrdoSlotLost
        expr: max by (job, slot) (ordo_slot_lost) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Replication slot {{ $labels.slot }} is lost; its consumer needs a new snapshot."
      - alert: OrdoIndexOutdated
        expr: max by (job) (ordo_outdated_indexes) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "An upgrade has not rebuilt an index; see the view ordo_outdated_definitions."
      - alert: OrdoRowsDiffer
        expr: ordo_verification_unresolved == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Rows of {{ $labels.instance }} differ or are unreadable, and no majority agrees on them; run ordo verify."
      - alert: OrdoVerificationStalled
        expr: increase(ordo_verified_bytes_total[1h]) == 0 and ordo_verified_bytes_total > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} no longer compares its rows with the other sites."
