apiVersion: v2
name: freezeframe
description: Tells whose side a live video freeze was on
type: application
version: 5.0.0
appVersion: 5.0.0
kubeVersion: ">=1.27.0-0"
