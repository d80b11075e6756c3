# "critical" means that work is being refused or held up now. Every server reports the whole
# cluster's fleet and jobs, so those rules take the maximum and never the sum.
groups:
  - name: squall-servers
    rules:
      - alert: SquallClusterDown
        expr: absent(squall_caught_up == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No server is serving.
          action: Start the servers. Workers keep their jobs meanwhile.

      - alert: SquallPartitionsLeaderless
        # A server that is cut off knows of no leader, so ask the best informed.
        expr: min(squall_partitions_leaderless) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} partitions have no leader."
          action: Run `squall cluster status`, which names the cure.

      - alert: SquallServerDown
        expr: up{job="squall"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          action: Start it again, or replace it.

      - alert: SquallServerCutOff
        # A server that is down has the alert above.
        expr: squall_servers_unreachable > on() group_left() sum(1 - up{job="squall"})
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach a peer."
          action: Run `squall cluster status`, and check the peer ports.

      - alert: SquallServerSlow
        # It does not end between a server's relapses.
        expr: max_over_time(squall_slow[1m]) == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is slow, so the other servers do its work."
          action: Check its CPU, and its links for loss, delay and a lack of bandwidth. Or replace it.

      - alert: SquallServerBehind
        expr: squall_caught_up == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not caught up."
          action: Run `squall cluster status`. It may be waiting for a lost server.

      - alert: SquallReplicasDiffer
        expr: squall_partitions_diverged > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} holds other data than a partition's leader."
          action: Run `squall cluster status`, and rebuild the server that differs from all the others.

      - alert: SquallLeadersUnstable
        # The loss of a server elects some partitions' leaders twice. This is more than that.
        expr: sum(increase(squall_elections_total[15m])) > 4 * max(squall_partitions)
        labels: { severity: warning }
        annotations:
          summary: Leaders keep changing.
          action: Look for a slow disk, a starved server or a lossy network.

      - alert: SquallCertificateExpiring
        expr: squall_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks."
          action: Renew it or its authority, whichever runs out, and restart that server.

  - name: squall-capacity
    rules:
      - alert: SquallDiskFull
        # 1536 MiB is the default of disk_reserve_mib.
        expr: squall_disk_full == 1 or squall_disk_free_bytes < 1536 * 2^20
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full."
          action: Free space, or `squall delete` old sweeps. It resumes by itself.

      - alert: SquallDiskFilling
        expr: |
          predict_linear(squall_disk_free_bytes[30m], 4 * 3600) < 0
            and squall_disk_free_bytes < 0.25 * squall_disk_size_bytes
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within four hours."
          action: Free space, `squall delete` old sweeps, or add servers.

      - alert: SquallMemoryShort
        # A shortage comes and goes as jobs end, so this asks how much of the time it lasts.
        expr: max by (jobs) (avg_over_time(squall_memory_short[5m])) > 0.3
        labels: { severity: critical }
        annotations:
          summary: "A server is short of memory for {{ $labels.jobs }} jobs, so new work waits."
          action: Run `squall cluster status`, which names it. Give it a larger heap, or add servers.

      - alert: SquallConnectionsNearLimit
        expr: squall_connections > 0.85 * squall_connections_limit
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has over 85% of the connections that it allows."
          action: Raise the limit on open files, or add servers.

      - alert: SquallThreadSaturated
        expr: rate(squall_loop_busy_seconds_total[5m]) > 0.9
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The thread {{ $labels.loop }} of {{ $labels.instance }} is over 90% busy."
          action: Add servers.

      - alert: SquallCallsRefused
        expr: |
          sum by (method) (rate(squall_calls_total{code=~"RESOURCE_EXHAUSTED|UNAVAILABLE|INTERNAL"}[5m]))
            > 0.05 * sum by (method) (rate(squall_calls_total[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Over 5% of {{ $labels.method }} calls are refused or fail."
          action: The reply names the limit. Clients retry by themselves.

      - alert: SquallSubmissionsSlow
        expr: |
          histogram_quantile(0.99,
            sum by (le) (rate(squall_call_duration_seconds_bucket{method="Submit"}[5m]))) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: One submission in a hundred takes over a second.
          action: Run `squall doctor` on each server, which times its disk.

  - name: squall-fleet
    rules:
      - alert: SquallFleetShrank
        # A fleet that shrinks because the work is done is no news.
        expr: |
          max(squall_fleet_slots) < 0.9 * max(max_over_time(squall_fleet_slots[10m]))
            and max(squall_fleet_wanted_slots) > max(squall_fleet_slots)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Over a tenth of the fleet has gone, and work is waiting.
          action: Its jobs restart by themselves. Replace the machines, and check the forecasts.

      - alert: SquallNothingRuns
        expr: max(squall_fleet_wanted_slots) > 0 and max(squall_jobs_running) == 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: Jobs could start, but none is running.
          action: Run `squall fleet`, and `squall explain` on one of them.
