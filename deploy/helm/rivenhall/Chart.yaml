apiVersion: v2
name: rivenhall
description: One firm's nodes of a Rivenhall committee
version: 0.2.0
appVersion: 0.2.0
kubeVersion: ">=1.26.0-0"
