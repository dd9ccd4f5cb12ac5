# Example alert rules for a Prometheus that scrapes the base. The thresholds suit a fleet in which
# relays reach the base daily; scale them to your routes.
groups:
  - name: courier
    rules:
      - alert: CourierDown
        expr: up{job="courier"} == 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: CourierNodeWarning
        expr: >
          courier_warning{code!~"clock_skew|member_overdue|member_unhealthy|group_no_quorum|group_member_.*"}
          unless on (job, instance, node) courier_node_info{state=~"lost|retired|revoked"}
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} reports {{ $labels.code }}."}

      - alert: CourierOutputDiskHasNoJournal
        expr: courier_missing_journal == 1
        labels: {severity: warning}
        annotations: {summary: "A power cut can move the delivered files of {{ $labels.node }} to lost+found. Add a journal with tune2fs -j."}

      - alert: CourierGroupHasNoLeader
        # Scrape every member of a base group. An election takes seconds, and the start after a power cut half a minute.
        expr: courier_group_has_leader == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The base group member at {{ $labels.instance }} has no leader, and refuses contacts."}

      - alert: CourierGroupMemberIsBehind
        expr: >
          max by (job, node, member) (courier_group_member_lacking_files
          and on (job, instance, member) courier_group_member_caught_up == 0)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Member {{ $labels.member }} of the base group is dead or behind, and lacks {{ $value }} files."}

      - alert: CourierStationRefusesFiles
        expr: >
          courier_refused_files > 0
          unless on (job, instance, node) courier_node_info{state=~"lost|retired|revoked"}
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} has no space for {{ $value }} files."}

      - alert: CourierStationFillsUp
        # The forecast is as old as the report that carried it.
        expr: >
          courier_time_until_full_seconds - courier_report_age_seconds < 2 * 86400
          unless on (job, instance, node) courier_node_info{state=~"lost|retired|revoked"}
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is full within 2 days unless an ack reaches it."}

      - alert: CourierInstrumentIsSilent
        # Add a copy with a prefix label and a shorter time for an instrument that writes continuously.
        expr: >
          courier_newest_file_age_seconds - ignoring (prefix) group_left courier_report_age_seconds > 26 * 3600
          unless on (job, instance, node) courier_node_info{state=~"lost|retired|revoked"}
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.prefix }} at {{ $labels.node }} has had no new data for over 26 hours."}

      - alert: CourierFileIsLate
        expr: >
          courier_oldest_pending_age_seconds{role="station"} - courier_report_age_seconds > 7 * 86400
          unless on (job, instance, node) courier_node_info{state=~"lost|retired|revoked"}
        labels: {severity: warning}
        annotations: {summary: "A file at {{ $labels.node }} has had no ack for over 7 days."}

      - alert: CourierDataExistsOnlyAtStation
        expr: >
          courier_exposed_bytes > 0.25 * courier_quota_bytes
          unless on (job, instance, node) courier_node_info{state=~"lost|retired|revoked"}
        for: 12h
        labels: {severity: warning}
        annotations: {summary: "Relays are not keeping up with {{ $labels.node }}."}

      - alert: CourierAcksLag
        # A station that has never heard from the base has no such age, so that of its oldest file counts.
        expr: >
          (courier_base_news_age_seconds or courier_oldest_pending_age_seconds{role="station"})
          - courier_report_age_seconds > 5 * 86400
          unless on (job, instance, node) courier_node_info{state=~"lost|retired|revoked"}
        labels: {severity: warning}
        annotations: {summary: "Acks take over 5 days to reach {{ $labels.node }}."}

      - alert: CourierNodeOverdue
        # Vehicles are often parked for a few days. The other rules of a station stand still while it sends no report.
        expr: >
          courier_last_seen_age_seconds > 7 * 86400 and on (job, instance, node)
          (courier_node_info{state="overdue"} or courier_node_info{role="station", state!~"lost|retired|revoked"})
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has been silent for over 7 days."}

      - alert: CourierStationNeverReported
        # Such a station has no age metric. Unlike "for: 7d", the offset is not reset by a failed scrape.
        expr: >
          courier_node_info{role="station", state!~"lost|retired|revoked"}
          and on (job, instance, node) count_over_time(courier_node_info{role="station"}[7d] offset 7d)
          unless on (job, instance, node) courier_report_age_seconds
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has been enrolled for over 7 days and has never reported."}
