# Example alerts for Prometheus; see monitoring.md. They take each Tarn job to be a scrape job of its own, with all its
# coordinators as targets. Suit the durations to your checkpoint interval and to the size of your state.
groups:
  - name: tarn
    rules:
      - alert: TarnNoLeader
        expr: max by (job) (tarn_leader) == 0 or absent(tarn_leader)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No coordinator leads {{ $labels.job }}, so nothing is committed. Look at them and at etcd."

      - alert: TarnJobFailed
        expr: tarn_job_state{state="failed"} == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.job }} has stopped. `tarn status` says why."

      - alert: TarnJobNotRunning
        expr: max by (job) (tarn_job_state{state=~"starting|recovering|rolling-back|stopping|reshaping"}) == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Some task of {{ $labels.job }} has not been live for five minutes. The console shows the progress."

      - alert: TarnUnprotected
        expr: max by (job) (tarn_job_protected) == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Some task of {{ $labels.job }} lacks a standby, so a failure may mean a rollback. Are there enough hosts?"

      - alert: TarnRolledBack
        expr: delta((max by (job) (tarn_recoveries_total{kind="rollback"}))[15m:30s]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} has rolled back. Nothing was lost, but more failed at once than it tolerates."

      - alert: TarnWorkersFlapping
        expr: delta((max by (job) (tarn_recoveries_total{kind="takeover"}))[15m:30s]) > 5
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} keeps losing workers. The console's recoveries name them."

      - alert: TarnManyDeadLetters
        expr: sum by (job, stage) (rate(tarn_dead_letters_total[2m])) / sum by (job, stage) (rate(tarn_stage_records_total[2m])) > 0.01
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.stage }} of {{ $labels.job }} fails on {{ $value | humanizePercentage }} of its records. The dead letters say why."

      - alert: TarnDeadLetters
        expr: sum by (job, stage) (increase(tarn_dead_letters_total[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.stage }} of {{ $labels.job }} has set {{ $value | humanize }} records aside in the last hour."

      - alert: TarnLateRecords
        expr: sum by (job, stage) (rate(tarn_late_records_total[5m])) / sum by (job, stage) (rate(tarn_stage_records_total[5m])) > 0.01
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the records come too late for {{ $labels.stage }} of {{ $labels.job }}."

      - alert: TarnUnansweredRequests
        expr: max by (job) (tarn_unanswered_requests_ratio) > 0.02
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the callers of an endpoint of {{ $labels.job }} get the fallback or are refused."

      - alert: TarnWarnings
        expr: max by (job) (tarn_job_warnings) > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} has had warnings for half an hour. `tarn status` shows them."

      - alert: TarnCheckpointsStalled
        expr: delta((max by (job) (tarn_checkpoints_total))[15m:30s]) == 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} completes no checkpoints, so its ledger grows. Look at the object store."

      - alert: TarnCommitsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tarn_commit_delay_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Output of {{ $labels.job }} takes {{ $value | humanizeDuration }} to commit, at p99."

      - alert: TarnLate
        expr: min_over_time(tarn_lag_seconds[2m]) > 10
        labels: { severity: page }
        annotations:
          summary: "Input of {{ $labels.job }} has waited {{ $value | humanizeDuration }} or more. The console says where."

      - alert: TarnLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tarn_latency_seconds_bucket[5m]))) > 2
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Input of {{ $labels.job }} takes {{ $value | humanizeDuration }} to be committed, at p99."

      - alert: TarnBottleneck
        expr: avg_over_time(tarn_bottleneck[10m]) > 0.8
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.vertex }} limits {{ $labels.job }}. The console says why."

      - alert: TarnFallingBehind
        expr: min_over_time(tarn_source_lag_records[10m]) > 0 and deriv(tarn_source_lag_records[10m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} is {{ $value | humanize }} offsets behind in {{ $labels.stream }}, and that is growing."

      - alert: TarnCertificateExpiring
        expr: tarn_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A certificate of {{ $labels.job }} expires within a week. Replace its file; no restart is needed."
