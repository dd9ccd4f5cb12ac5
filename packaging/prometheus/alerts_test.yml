# Run with: promtool test rules packaging/prometheus/alerts_test.yml
# In each test, only the node "bad" is expected to alert.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="courier", node="bad"}', values: 0x800}
      - {series: 'up{job="courier", node="good"}', values: 1x800}
      - {series: 'courier_node_info{node="bad", state="overdue"}', values: 1x800}
      - {series: 'courier_node_info{node="good", state="active"}', values: 1x800}
      - {series: 'courier_node_info{node="wrecked", state="lost"}', values: 1x800}
      - {series: 'courier_warning{node="bad", code="store_error"}', values: 1x800}
      - {series: 'courier_warning{node="good", code="clock_skew"}', values: 1x800}
      - {series: 'courier_warning{node="wrecked", code="store_error"}', values: 1x800}
      - {series: 'courier_last_seen_age_seconds{node="bad"}', values: 700000x800}
      - {series: 'courier_last_seen_age_seconds{node="wrecked"}', values: 700000x800}
      - {series: 'courier_missing_journal{node="bad"}', values: 1x800}
      - {series: 'courier_refused_files{node="bad"}', values: 3x800}
      - {series: 'courier_refused_files{node="good"}', values: 0x800}
      - {series: 'courier_report_age_seconds{node="bad", role="station"}', values: 100000x800}
      - {series: 'courier_report_age_seconds{node="good", role="station"}', values: 100000x800}
      - {series: 'courier_time_until_full_seconds{node="bad", role="station"}', values: 250000x800}
      - {series: 'courier_time_until_full_seconds{node="good", role="station"}', values: 300000x800}
      - {series: 'courier_oldest_pending_age_seconds{node="bad", role="station"}', values: 750000x800}
      - {series: 'courier_oldest_pending_age_seconds{node="good", role="station"}', values: 650000x800}
      - {series: 'courier_base_news_age_seconds{node="bad", role="station"}', values: 550000x800}
      - {series: 'courier_base_news_age_seconds{node="good", role="station"}', values: 500000x800}
      - {series: 'courier_quota_bytes{node="bad"}', values: 100x800}
      - {series: 'courier_quota_bytes{node="good"}', values: 100x800}
      - {series: 'courier_exposed_bytes{node="bad"}', values: 30x800}
      - {series: 'courier_exposed_bytes{node="good"}', values: 20x800}
      - {series: 'courier_newest_file_age_seconds{node="bad", role="station", prefix="sds"}', values: 200000x800}
      - {series: 'courier_newest_file_age_seconds{node="good", role="station", prefix="sds"}', values: 150000x800}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertstate="firing"})
        eval_time: 13h
        exp_samples:
          - {labels: '{node="bad"}', value: 10}

  - interval: 1m
    input_series:
      - {series: 'courier_report_age_seconds{node="bad", role="station"}', values: 100000x5}
      - {series: 'courier_oldest_pending_age_seconds{node="bad", role="station"}', values: 550000x5}
    alert_rule_test:
      - eval_time: 5m
        alertname: CourierAcksLag
        exp_alerts:
          - exp_labels: {severity: warning, node: bad, role: station}
            exp_annotations: {summary: "Acks take over 5 days to reach bad."}

  - interval: 1m
    input_series:
      - {series: 'courier_node_info{node="bad", role="station", state="active"}', values: 1x5}
      - {series: 'courier_node_info{node="stolen", role="station", state="revoked"}', values: 1x5}
      - {series: 'courier_last_seen_age_seconds{node="bad", role="station"}', values: 700000x5}
      - {series: 'courier_last_seen_age_seconds{node="stolen", role="station"}', values: 700000x5}
      - {series: 'courier_refused_files{node="stolen", role="station"}', values: 3x5}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{node="bad"}', value: 1}

  # "new" was enrolled 2 days ago. The base was down for 2 hours, 7 days ago and yesterday.
  - interval: 1h
    input_series:
      - {series: 'courier_node_info{node="bad", role="station", state="never-seen"}', values: 1x22 _x2 1x140 _x2 1x30}
      - {series: 'courier_node_info{node="new", role="station", state="never-seen"}', values: _x144 1x50}
      - {series: 'courier_node_info{node="stolen", role="station", state="revoked"}', values: 1x200}
      - {series: 'courier_node_info{node="spare", role="relay", state="never-seen"}', values: 1x200}
      - {series: 'courier_node_info{node="good", role="station", state="active"}', values: 1x200}
      - {series: 'courier_report_age_seconds{node="good", role="station"}', values: 100x200}
    alert_rule_test:
      - eval_time: 8d
        alertname: CourierStationNeverReported
        exp_alerts:
          - exp_labels: {severity: warning, node: bad, role: station, state: never-seen}
            exp_annotations: {summary: "bad has been enrolled for over 7 days and has never reported."}

  - interval: 1m
    input_series:
      - {series: 'courier_group_has_leader{node="base", instance="bad"}', values: 0x20}
      - {series: 'courier_group_has_leader{node="base", instance="good"}', values: 1x9 0 1x10}
      - {series: 'courier_group_member_caught_up{node="base", instance="good", member="bad"}', values: 0x20}
      - {series: 'courier_group_member_caught_up{node="base", instance="good", member="good"}', values: 1x20}
      - {series: 'courier_group_member_lacking_files{node="base", instance="good", member="bad"}', values: 7x20}
      - {series: 'courier_group_member_lacking_files{node="base", instance="good", member="good"}', values: 3x20}
    alert_rule_test:
      - eval_time: 10m
        alertname: CourierGroupHasNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, node: base, instance: bad}
            exp_annotations: {summary: "The base group member at bad has no leader, and refuses contacts."}
      - eval_time: 15m
        alertname: CourierGroupMemberIsBehind
        exp_alerts:
          - exp_labels: {severity: warning, node: base, member: bad}
            exp_annotations: {summary: "Member bad of the base group is dead or behind, and lacks 7 files."}
