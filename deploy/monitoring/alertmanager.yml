# Passes Squall's alerts to a webhook. Put in its address, or use another of Alertmanager's
# receivers, such as slack_configs, pagerduty_configs or email_configs.
route:
  receiver: team
  group_by: [alertname]
  repeat_interval: 4h

receivers:
  - name: team
    webhook_configs:
      - url: http://localhost:5001/alerts

# When the whole cluster is down, the warnings that follow from it are no news.
inhibit_rules:
  - source_matchers: ['alertname="SquallClusterDown"']
    target_matchers: ['severity="warning"']
