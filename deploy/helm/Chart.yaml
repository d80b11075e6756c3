apiVersion: v2
name: squall
description: A batch scheduler for fleets of preemptible machines. See docs/kubernetes.md.
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.30.0-0"
