# What to do about each is in docs/operate/alerts.md, under its name.
groups:
  - name: gateways
    rules:
      - alert: GatewayDown
        expr: up{job="tess-gateway"} == 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "Gateway {{ $labels.instance }} does not answer" }
      - alert: GatewayCutOff
        expr: tess_gateway_subnet_up == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Gateway {{ $labels.instance }} sees no new heights of subnet {{ $labels.subnet }}" }
      - alert: GatewayUpstreamUnreachable
        expr: max by (upstream) (tess_gateway_upstream_unreachable) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Gateways cannot reach {{ $labels.upstream }}" }
      - alert: GatewayUpstreamLies
        expr: sum by (upstream) (increase(tess_gateway_upstream_lies_total[5m])) > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.upstream }} has sent a gateway an answer that failed verification" }
      - alert: GatewayShortOfCapacity
        expr: >-
          rate(tess_gateway_refused_dials_total[1m]) + rate(tess_gateway_abandoned_dials_total[1m]) > 1
          or rate(tess_gateway_not_accepting_microseconds_total[1m]) > 100000
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Gateway {{ $labels.instance }} is turning clients away" }
      - alert: GatewayLostAWorker
        expr: increase(tess_gateway_lost_workers_total[5m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "Gateway {{ $labels.instance }} has replaced a worker process. Its log says why" }
      - alert: GatewayShortOfFeeds
        expr: increase(tess_gateway_feeds_refused_total[1m]) > 0
        labels: { severity: page }
        annotations: { summary: "Gateway {{ $labels.instance }} refuses subscriptions" }
