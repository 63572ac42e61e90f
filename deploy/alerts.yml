# Example thresholds for one cluster. The job names are those of prometheus.yml.
groups:
  - name: sandplane
    rules:
      - alert: SandplaneNoQuorum
        expr: (sum(sandplane_replica_is_ready) or vector(0)) < 2
        for: 30s
        labels:
          severity: page
        annotations:
          summary: "Fewer than two replicas are ready; VMs freeze when their leases end"
          runbook: docs/runbook.md#sandplanenoquorum
      - alert: SandplaneReplicaDown
        expr: up{job="sandplane-coordinator"} == 0 or sandplane_replica_is_ready == 0
        for: 2m
        labels:
          severity: page
        annotations:
          summary: "Replica {{ $labels.instance }} is down or not ready"
          runbook: docs/runbook.md#sandplanereplicadown
      - alert: SandplaneFrequentElections
        expr: max(delta(sandplane_replica_term[15m])) > 5
        for: 5m
        labels:
          severity: ticket
        annotations:
          summary: "The Raft term rose by more than 5 in 15 minutes"
          runbook: docs/runbook.md#sandplanefrequentelections
      - alert: SandplaneEpochAlarm
        expr: max(sandplane_epoch_alarms + sandplane_log_is_lost) > 0
        labels:
          severity: page
        annotations:
          summary: "The coordinators' state is older than a host's"
          runbook: docs/runbook.md#sandplaneepochalarm
      - alert: SandplaneRecoverySlow
        expr: max(sandplane_recovery_in_progress) > 0
        for: 10m
        labels:
          severity: page
        annotations:
          summary: "The recovery has not ended, and session requests get 503"
          runbook: docs/runbook.md#sandplanerecoveryslow
      - alert: SandplaneReplicaStoreErrors
        expr: sandplane_replica_store_is_failing > 0
        for: 2m
        labels:
          severity: page
        annotations:
          summary: "Replica {{ $labels.instance }} cannot use the object store"
          runbook: docs/runbook.md#sandplanereplicastoreerrors
      - alert: SandplaneArchiveLag
        expr: min(sandplane_archive_lag_seconds and sandplane_replica_is_ready == 1) > 30
        for: 1m
        labels:
          severity: page
        annotations:
          summary: "The log is not being archived, so saves, creates and deletes wait"
          runbook: docs/runbook.md#sandplanearchivelag
      - alert: SandplaneHostsUnhealthy
        expr: max(sandplane_unhealthy_hosts) > 0
        for: 5m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $value }} hosts send heartbeats but are not healthy"
          runbook: docs/runbook.md#sandplanehostsunhealthy
      - alert: SandplaneHostsSilent
        expr: max(sum without (state) (sandplane_hosts{state=~"suspect|expired"}) + sandplane_undrained_lost_hosts) > 0
        for: 1m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $value }} hosts are suspect, expired or lost"
          runbook: docs/runbook.md#sandplanehostssilent
      - alert: SandplaneZoneSilent
        expr: max(sandplane_silent_zones) > 0
        for: 30s
        labels:
          severity: page
        annotations:
          summary: "No host of a zone sends heartbeats, and its sessions wait"
          runbook: docs/runbook.md#sandplanezonesilent
      - alert: SandplaneSessionsUnreachable
        expr: max(sandplane_sessions{state="unreachable"}) > 0
        for: 1m
        labels:
          severity: page
        annotations:
          summary: "{{ $value }} sessions are on hosts whose leases have expired"
          runbook: docs/runbook.md#sandplanesessionsunreachable
      - alert: SandplaneSessionsLost
        expr: max(sandplane_lost_sessions) > 0
        labels:
          severity: ticket
        annotations:
          summary: "{{ $value }} sessions are dead or need a rollback because their hosts are lost"
          runbook: docs/runbook.md#sandplanesessionslost
      - alert: SandplaneResumesFailing
        expr: sum(rate(sandplane_resume_failures_total[5m])) > 0.1
        for: 5m
        labels:
          severity: page
        annotations:
          summary: "Resumes are answered with 429 or 503"
          runbook: docs/runbook.md#sandplaneresumesfailing
      - alert: SandplaneResumesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(sandplane_resume_seconds_bucket[10m]))) > 5
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "The 99th percentile of cold resumes is above 5 s"
          runbook: docs/runbook.md#sandplaneresumesslow
      - alert: SandplaneSavesOverdue
        expr: sum(sandplane_host_overdue_vms) > 0
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $value }} VMs miss their max_unsaved_age"
          runbook: docs/runbook.md#sandplanesavesoverdue
      - alert: SandplaneUnsavedWorkOld
        expr: sandplane_host_unsaved_age_seconds > 3600
        for: 5m
        labels:
          severity: page
        annotations:
          summary: "A loss of host {{ $labels.instance }} would lose more than an hour of work"
          runbook: docs/runbook.md#sandplaneunsavedworkold
      - alert: SandplaneCollectionFailures
        expr: increase(sandplane_collection_failures_total[5m]) > 0
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "Replica {{ $labels.instance }} cannot delete objects, so deleted sessions keep their data"
          runbook: docs/runbook.md#sandplanecollectionfailures
      - alert: SandplaneStoreErrors
        expr: >-
          rate(sandplane_host_store_retries_total[5m]) / rate(sandplane_host_store_requests_total[5m]) > 0.05
          or max_over_time(sandplane_host_store_is_failing[1m]) > 0
          or max_over_time(sandplane_host_oldest_put_age_seconds[5m]) > 60
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "Store requests of {{ $labels.instance }} fail or get no answer"
          runbook: docs/runbook.md#sandplanestoreerrors
      - alert: SandplaneInvalidReads
        expr: increase(sandplane_host_invalid_reads_total[15m]) > 0
        labels:
          severity: ticket
        annotations:
          summary: "Host {{ $labels.instance }} read snapshot data that failed verification"
          runbook: docs/runbook.md#sandplaneinvalidreads
