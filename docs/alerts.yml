# Prometheus alert rules for a run with 90 s rounds. See operations.md.
groups:
  - name: roundledger
    rules:
      - alert: NodeDown
        expr: up{job="roundledger"} == 0 or roundledger_node_ready == 0
        for: 1m
      - alert: NodeInactive
        expr: max(roundledger_inactive_nodes) > 0
        for: 2m
        annotations: { summary: "`roundledger status` names the node and the cause." }
      - alert: NodeProblem
        expr: roundledger_problems > 0
        for: 1m
        annotations: { summary: "{{ $labels.instance }} reports {{ $labels.code }}." }
      - alert: FinalityStalled
        expr: max(changes(roundledger_final_round[15m])) == 0
        for: 5m
      - alert: LossRising
        expr: max(roundledger_loss_nats - roundledger_best_loss_nats) > 0.1
        for: 30m
      - alert: AuditorsLeaving
        expr: max(roundledger_online_auditors) < max(max_over_time(roundledger_online_auditors[1h])) / 2
        for: 5m
      - alert: AuditsLimitThePace
        # Repeated audits count only towards the history. Both counts fall whenever rounds wait.
        expr: >-
          max(avg_over_time(roundledger_backlog_rounds[15m]) / roundledger_backlog_bound_rounds) > 0.75
          or max(avg_over_time(roundledger_non_final_rounds[15m]) / roundledger_history_bound_rounds) > 0.8
        for: 15m
      - alert: FakeInFinalRound
        expr: >-
          count(
            max by (run_id) (roundledger_run_info * on (instance) group_left roundledger_advisories_total)
            > (
              max by (run_id) (max_over_time(
                (roundledger_run_info * on (instance) group_left roundledger_advisories_total)[7d:1m] offset 1h
              ))
              or 0 * max by (run_id) (roundledger_run_info)
            )
          )
      - alert: ArchiveBehind
        expr: roundledger_aggregator_unarchived_final_rounds > 40
        for: 15m
      - alert: ArchiveLostObjects
        expr: increase(roundledger_aggregator_archive_lost_objects_total[1h]) > 0
      - alert: DiskFullWithinADay
        expr: predict_linear(roundledger_aggregator_disk_free_bytes[6h], 86400) < 0
        for: 1h
