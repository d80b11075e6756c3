# Run with `promtool test rules alerts.test.yml`. Each series has one value a minute.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a restart is no news, and a server that stays down is named once
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x90
      - series: 'up{job="squall", instance="a"}'
        values: 1x20
      - series: 'up{job="squall", instance="b"}'
        values: 1 0 1x3 0x14
      - series: 'squall_servers_unreachable{instance="a"}'
        values: 0 1 0x3 1x14
    promql_expr_test:
      - expr: &firing count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="SquallServerDown", instance="b"}', value: 1 }

  - name: a server that is cut off does not speak for the cluster
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x90
      - series: 'squall_caught_up{instance="b"}'
        values: 0x20
      - series: 'up{job="squall", instance="a"}'
        values: 1x20
      - series: 'up{job="squall", instance="b"}'
        values: 1x20
      - series: 'squall_servers_unreachable{instance="b"}'
        values: 2x20
      - series: 'squall_partitions_leaderless{instance="a"}'
        values: 0x20
      - series: 'squall_partitions_leaderless{instance="b"}'
        values: 12x20
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="SquallServerCutOff", instance="b"}', value: 1 }
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="SquallServerCutOff", instance="b"}', value: 1 }
          - { labels: '{alertname="SquallServerBehind", instance="b"}', value: 1 }

  - name: the loss of a majority, and then of every server
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x5 stale
      - series: 'squall_partitions_leaderless{instance="a"}'
        values: 0 12x4 stale
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="SquallPartitionsLeaderless"}', value: 1 }
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="SquallClusterDown"}', value: 1 }

  - name: a failover is no news, but elections without end are
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x90
      - series: 'squall_partitions{instance="a"}'
        values: 12x60
      - series: 'squall_elections_total{instance="a"}'
        values: 0 8x19 8+8x20
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="SquallLeadersUnstable"}', value: 1 }

  - name: a certificate has two weeks left
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x90
      - series: 'squall_certificate_expiry_timestamp_seconds{instance="a"}'
        values: 1210000x20
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="SquallCertificateExpiring", instance="a"}', value: 1 }

  - name: a slow server is named at once
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x90
      - series: 'squall_slow{instance="a"}'
        values: 0x4 1 0x10
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="SquallServerSlow", instance="a"}', value: 1 }
      - expr: *firing
        eval_time: 8m
        exp_samples: []

  - name: replicas differ
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x90
      - series: 'squall_partitions_diverged{instance="a"}'
        values: 0x4 1x10
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="SquallReplicasDiffer", instance="a"}', value: 1 }

  - name: memory is short for a moment, and then for long
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x90
      - series: 'squall_memory_short{instance="a", jobs="waiting"}'
        values: 0x5 1 0x9 1x10
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
        exp_samples: []
      - expr: *firing
        eval_time: 19m
        exp_samples:
          - { labels: '{alertname="SquallMemoryShort"}', value: 1 }

  - name: a disk fills
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x90
      - series: 'squall_disk_size_bytes{instance="a"}'
        values: 100000000000x90
      - series: 'squall_disk_free_bytes{instance="a"}'
        values: 60000000000-1000000000x60
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples: []
      - expr: *firing
        eval_time: 50m
        exp_samples:
          - { labels: '{alertname="SquallDiskFilling", instance="a"}', value: 1 }
      - expr: *firing
        eval_time: 60m
        exp_samples:
          - { labels: '{alertname="SquallDiskFilling", instance="a"}', value: 1 }
          - { labels: '{alertname="SquallDiskFull", instance="a"}', value: 1 }

  - name: a server nears its limits
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x90
      - series: 'squall_connections_limit{instance="a"}'
        values: 1000x60
      - series: 'squall_connections{instance="a"}'
        values: 800x20 950x30
      - series: 'squall_loop_busy_seconds_total{instance="a", loop="front"}'
        values: 0+45x20 958+58x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="SquallConnectionsNearLimit", instance="a"}', value: 1 }
          - { labels: '{alertname="SquallThreadSaturated", instance="a"}', value: 1 }

  - name: refusals count, and a user's own mistakes do not
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x90
      - series: 'squall_calls_total{method="Submit", code="OK"}'
        values: 0+100x60
      - series: 'squall_calls_total{method="Submit", code="INVALID_ARGUMENT"}'
        values: 0+100x60
      - series: 'squall_calls_total{method="Submit", code="RESOURCE_EXHAUSTED"}'
        values: 0x20 50+50x30
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="SquallCallsRefused"}', value: 1 }

  - name: submissions slow down
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x90
      - series: 'squall_call_duration_seconds_bucket{method="Submit", le="1.0"}'
        values: 0+100x20 2090+90x30
      - series: 'squall_call_duration_seconds_bucket{method="Submit", le="5.0"}'
        values: 0+100x60
      - series: 'squall_call_duration_seconds_bucket{method="Submit", le="+Inf"}'
        values: 0+100x60
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="SquallSubmissionsSlow"}', value: 1 }

  - name: a zone is lost and replaced, and later the work runs out
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x90
      - series: 'squall_fleet_slots{instance="a"}'
        values: 1000x5 850x4 1000x9 100x9
      - series: 'squall_fleet_wanted_slots{instance="a"}'
        values: 50000x19 90x10
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="SquallFleetShrank"}', value: 1 }
      - expr: *firing
        eval_time: 15m
        exp_samples: []
      - expr: *firing
        eval_time: 25m
        exp_samples: []

  - name: jobs that could start do not
    interval: 1m
    input_series:
      - series: 'squall_caught_up{instance="a"}'
        values: 1x90
      - series: 'squall_fleet_wanted_slots{instance="a"}'
        values: 0x20 8x20
      - series: 'squall_jobs_running{instance="a"}'
        values: 0x40
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="SquallNothingRuns"}', value: 1 }
