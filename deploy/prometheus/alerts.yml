# What to do about each is in docs/operate/alerts.md, under its name.
#
# A third of a subnet may be slow, or lie to its operator too. So an alert about a subnet goes by its median node.
groups:
  - name: finalization
    rules:
      - alert: TopMakersFailing
        expr: |
          sum by (subnet) (rate(tess_rounds_won_total{rank!="0"}[1m]))
            / sum by (subnet) (rate(tess_rounds_won_total[1m])) > 0.2
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "Subnet {{ $labels.subnet }} often waits for a lower-ranked maker" }
      - alert: FinalizationLagging
        expr: quantile by (subnet) (0.5, tess_unfinalized_heights) > 8
        for: 15s
        labels: { severity: page }
        annotations: { summary: "Subnet {{ $labels.subnet }} notarizes blocks that it does not finalize" }
      - alert: FinalizationStopped
        expr: quantile by (subnet) (0.5, changes(tess_finalized_height[15s])) == 0
        for: 15s
        labels: { severity: page }
        annotations: { summary: "Subnet {{ $labels.subnet }} finalizes nothing, and takes no calls" }

  - name: execution
    rules:
      - alert: ExecutionBehind
        expr: quantile by (subnet) (0.5, avg_over_time(tess_unexecuted_heights[30s])) > 2
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Subnet {{ $labels.subnet }} is shrinking its blocks, for execution cannot keep up" }
      - alert: RootDisputed
        expr: quantile by (subnet) (0.5, tess_root_disputed) == 1
        for: 15s
        labels: { severity: page }
        annotations: { summary: "The replicas of subnet {{ $labels.subnet }} disagree about its state, and it has stopped. Wipe nothing" }
      - alert: ReplayContradicted
        expr: tess_replay_contradicted == 1 and on (subnet) quantile by (subnet) (0.5, tess_serving) == 0
        for: 15s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} now computes other results than it has signed, and its subnet has stopped. Wipe nothing" }
      - alert: NodeNotCatchingUp
        expr: tess_serving == 0 and on (subnet) quantile by (subnet) (0.5, tess_serving) == 1
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} stays behind its subnet" }
      - alert: NodeWaitingToJoin
        expr: tess_joining == 1 unless tess_syncing == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} began on an empty data folder, and finds too few peers with the chain" }
      - alert: NodeWaitingForMembers
        expr: tess_awaits_members == 1 unless tess_syncing == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} was restored or is new, and waits for a member or a governor" }
      # A new disk or a liar raises the suspicion only until another maker's block.
      - alert: RestoreSuspected
        expr: quantile by (subnet) (0.5, tess_suspects_restore) == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Subnet {{ $labels.subnet }} may have been restored, and creates no new members until `tess realign`" }
      - alert: ClocksDisagree
        expr: max by (subnet) (tess_disagreeing_clocks) > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "The clocks of subnet {{ $labels.subnet }} are over 500 ms apart" }
      - alert: FolderSetAside
        expr: tess_folders_set_aside > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has set aside files that may be the last copy of saved calls" }
      - alert: NodeHasNoSeat
        expr: tess_has_seat == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} takes no part in its subnet's epoch" }
      - alert: OldSharesKept
        expr: tess_old_shares_kept == 1
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} could not erase the shares of an earlier epoch" }

  - name: tenants
    rules:
      # A node that has answered no call has no mean, and is left out.
      - alert: CallsWaitLong
        expr: |
          quantile by (subnet) (0.5,
            rate(tess_call_wait_microseconds_sum[1m]) / (rate(tess_call_wait_microseconds_count[1m]) > 0)) > 1e6
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Calls to subnet {{ $labels.subnet }} wait over a second on average" }
      - alert: TenantBacklogged
        expr: |
          quantile by (subnet, tenant) (0.5,
            min_over_time(tess_tenant_queued_messages[30s]) - rate(tess_tenant_messages_total[30s])) > 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "Tenant {{ $labels.tenant }} has over a second's work queued on subnet {{ $labels.subnet }}" }
      - alert: QuotaNearlyFull
        expr: quantile by (subnet, tenant, quota) (0.5, tess_tenant_quota_used / tess_tenant_quota_limit) > 0.9
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "Tenant {{ $labels.tenant }} has used over 90% of its {{ $labels.quota }} on subnet {{ $labels.subnet }}" }

  - name: streams
    rules:
      - alert: StreamBackedUp
        expr: quantile by (subnet, to) (0.5, tess_stream_backlog_slices) > 48
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Subnet {{ $labels.to }} is not taking the stream from subnet {{ $labels.subnet }}" }
      - alert: StreamStopped
        expr: quantile by (subnet, from) (0.5, tess_stream_stopped) > 0
        labels: { severity: page }
        annotations: { summary: "Subnet {{ $labels.subnet }} cannot take the stream from subnet {{ $labels.from }}" }

  - name: nodes
    rules:
      # The rules above need nodes that answer, so they fall silent when none does.
      - alert: SubnetDown
        expr: 3 * sum by (subnet) (up{job="tess"}) <= 2 * count by (subnet) (up{job="tess"})
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Too few nodes of subnet {{ $labels.subnet }} answer to make a quorum" }
      # A node that stops again after each start answers some scrapes.
      - alert: NodeDown
        expr: min_over_time(up{job="tess"}[20s]) == 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not answer" }
      # Most scrapes miss an absence of two seconds, but every start sets the counters back.
      - alert: NodeRestarting
        expr: max by (subnet, instance) (resets(tess_rounds_won_total[5m])) >= 3
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} keeps restarting" }
      - alert: VersionsDiffer
        expr: max(tess_protocol_version) != min(tess_protocol_version)
        for: 15s
        labels: { severity: page }
        annotations: { summary: "Nodes run different protocol versions, and refuse each other" }
      - alert: NodeHasLied
        expr: max by (subnet) (tess_proven_liars) > 0
        labels: { severity: page }
        annotations: { summary: "A node of subnet {{ $labels.subnet }} has signed two blocks at one height" }
