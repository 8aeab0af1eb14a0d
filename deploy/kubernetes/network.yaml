apiVersion: v1
kind: ConfigMap
metadata:
  name: tess-network
data:
  network.json: |
    ${network}
