# Alerts for a job that was launched with --metrics. They take the scrape job to be named hashferry.
groups:
  - name: hashferry
    rules:
      - alert: HashferryUnreachable
        expr: max by (job) (up{job="hashferry"}) == 0
        for: 2m
        annotations:
          summary: No host of the job answers. It has finished or stopped.
      - alert: HashferryHostLost
        expr: max by (job, host) (hashferry_host_state{state=~"silent|left_out"}) == 1
        for: 1m
        annotations:
          summary: The job does without {{ $labels.host }}. `hashferry status` says why.
      - alert: HashferryOneCopy
        expr: max by (job) (hashferry_ranks_with_one_copy > 0 and count by (job, instance) (hashferry_host_ranks) > 1)
        for: 5m
        annotations:
          summary: '{{ $value }} ranks have one copy left. Bring a host back, or add one.'
      - alert: HashferryHeldUp
        expr: max by (job, host, fault) (hashferry_held_up)
        for: 2m
        annotations:
          summary: '{{ $labels.host }} holds the job up: {{ $labels.fault }}.'
      - alert: HashferrySlowRank
        expr: max by (job, rank, host) (hashferry_slow_rank)
        for: 2m
        annotations:
          summary: The other ranks mostly wait for rank {{ $labels.rank }} on {{ $labels.host }}.
      - alert: HashferryNothingSaved
        # Only a build can go long without one. Answers are kept by whoever asked for them.
        expr: max by (job) (hashferry_save_age_seconds > 1800 and ignoring (phase) hashferry_phase{phase=~"build|running"} == 1)
        annotations:
          summary: A crash would now lose {{ $value | humanizeDuration }} of work.
      - alert: HashferryRestarting
        expr: max by (job) (increase(hashferry_restarts_total[15m])) > 3
        annotations:
          summary: The job keeps restarting.
      - alert: HashferryMemoryFull
        expr: max by (job, host) (hashferry_host_memory_bytes / hashferry_host_memory_limit_bytes) > 0.97
        for: 5m
        annotations:
          summary: The job has almost all of the memory of {{ $labels.host }}.
      - alert: HashferryDiskFull
        expr: max by (job, host) (hashferry_host_disk_bytes / hashferry_host_disk_limit_bytes) > 0.9
        for: 5m
        annotations:
          summary: The job has almost filled the disk of {{ $labels.host }}.
