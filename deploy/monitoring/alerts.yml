# Every node reports every study, so a rule about a study listens to the leader alone, and fires once for each study.
# docs/runbook.md has a section for each alert.
groups:
  - name: wardround-cluster
    rules:
      - alert: NoLeader
        expr: (max(wardround_node_leads) or vector(0)) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node leads, so nothing can be accepted or saved
          runbook: docs/runbook.md#noleader

      - alert: NodeDown
        expr: up{job="wardround"} == 0 or wardround_node_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, cut off, sick or still catching up"
          runbook: docs/runbook.md#nodedown

      # A node that is sick only under load comes and goes, so this looks back over two minutes.
      - alert: NodeSick
        expr: max by (node, cause) (max_over_time(wardround_sick_node[2m])) == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has stepped aside, because it waits for its {{ $labels.cause }}"
          runbook: docs/runbook.md#nodesick

      - alert: NodeMiscomputes
        expr: >
          sum(increase(wardround_node_miscomputations_total[1h])) > 0
          or sum(increase(wardround_inquests_blaming_nodes_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A sum has changed inside a node, which may have faulty memory"
          runbook: docs/runbook.md#nodemiscomputes

      - alert: LeaderKeepsChanging
        expr: max(changes(wardround_node_term[30m])) > 5
        labels: {severity: warning}
        annotations:
          summary: More than five elections in half an hour
          runbook: docs/runbook.md#leaderkeepschanging

      - alert: DiskWillFill
        expr: wardround_node_disk_free_bytes < wardround_node_bytes_to_come + 2 * 2^30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has too little disk for the rest of its studies"
          runbook: docs/runbook.md#diskwillfill

      - alert: DiskAlmostFull
        expr: wardround_node_disk_free_bytes < 2^30 or predict_linear(wardround_node_disk_free_bytes[3h], 86400) < 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} will run out of disk within a day"
          runbook: docs/runbook.md#diskalmostfull

      # An idle cluster's backup may be old and still lack nothing.
      - alert: BackupIsBehind
        expr: >
          max(wardround_backup_age_seconds == +Inf or wardround_backup_age_seconds > 3600
          and wardround_backup_behind_seconds > 3600)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: There is no backup, or the latest lacks over an hour of changes
          runbook: docs/runbook.md#backupisbehind

      - alert: KeepRuleSuspended
        expr: max by (study) (wardround_study_keep_rule_suspended) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.study }}: its rule for deleting waits to be given again, so the disks fill"
          runbook: docs/runbook.md#keeprulesuspended

      - alert: ClockIsOff
        expr: abs(wardround_node_clock_seconds - timestamp(wardround_node_clock_seconds)) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is more than five minutes off"
          runbook: docs/runbook.md#clockisoff

  - name: wardround-study
    rules:
      - alert: StudyStalled
        expr: >
          max by (study) ((wardround_study_wait_seconds > 3 * wardround_study_time_box_seconds + 600)
          and wardround_study_running == 1 and on (instance) wardround_node_leads == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.study }}: no version has been saved for {{ $value | humanizeDuration }}"
          runbook: docs/runbook.md#studystalled

      - alert: TooFewSites
        expr: >
          max by (study) ((wardround_sites_online < wardround_study_quorum)
          and wardround_study_running == 1 and on (instance) wardround_node_leads == 1)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.study }}: only {{ $value }} sites are online, which is below the quorum"
          runbook: docs/runbook.md#toofewsites

      - alert: RetryBlocked
        expr: max by (study) (wardround_study_retry_blocked == 1 and on (instance) wardround_node_leads == 1)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.study }} waits for the root's signature"
          runbook: docs/runbook.md#retryblocked

      - alert: RoundsKeepAborting
        expr: max by (study) (wardround_study_aborts_in_a_row >= 3 and wardround_study_running == 1 and on (instance) wardround_node_leads == 1)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.study }}: the last {{ $value }} rounds were all aborted"
          runbook: docs/runbook.md#roundskeepaborting

      # The label `site` is there only if the nodes run with --monitor-names-sites.
      - alert: SiteFailing
        expr: max by (study, cause, site) (wardround_sites_failing > 0 and on (instance) wardround_node_leads == 1)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.study }}: {{ or $labels.site (print $value \" site(s)\") }} failing with {{ $labels.cause }}"
          runbook: docs/runbook.md#sitefailing

      - alert: SitesLeftOut
        expr: max by (study) (wardround_sites_left_out > 0 and wardround_study_running == 1 and on (instance) wardround_node_leads == 1)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.study }}: {{ $value }} online sites keep being too late to be counted"
          runbook: docs/runbook.md#sitesleftout

      - alert: SitesKeepBeingClipped
        expr: >
          max by (study) (wardround_study_recently_clipped_versions >= 3
          and wardround_study_running == 1 and on (instance) wardround_node_leads == 1)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.study }}: {{ $value }} of the last ten versions clipped a site as an outlier"
          runbook: docs/runbook.md#siteskeepbeingclipped

      - alert: UploadsStayLong
        expr: >
          max by (study) (wardround_study_upload_bits > 48 and wardround_study_has_noise == 0
          and wardround_study_running == 1 and on (instance) wardround_node_leads == 1)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.study }}: for an hour, sites have sent about twice their usual uploads"
          runbook: docs/runbook.md#uploadsstaylong

      - alert: SitesShutOut
        expr: max by (study) (wardround_sites_suspended + on (instance) group_left wardround_sites_convicted > 0 and on (instance) wardround_node_leads == 1)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.study }}: {{ $value }} sites are convicted or suspended"
          runbook: docs/runbook.md#sitesshutout

      - alert: ManyRefusals
        expr: max by (reason) (sum without (study) (rate(wardround_refusals_total{reason!="late"}[10m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than one request a second is refused as {{ $labels.reason }}"
          runbook: docs/runbook.md#manyrefusals

      - alert: MembershipEnding
        expr: >
          min(wardround_node_membership_end_seconds) - time() < 30 * 86400
          or min(wardround_sites_membership_end_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A membership ends in {{ $value | humanizeDuration }}"
          runbook: docs/runbook.md#membershipending
