apiVersion: v2
name: meterline
description: A distributed store for meter readings
type: application
version: 0.7.0
appVersion: "0.7.0"
kubeVersion: ">=1.27.0-0"
