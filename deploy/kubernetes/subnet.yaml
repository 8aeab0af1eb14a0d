# Draining machines takes one node at a time, which leaves room for others to fail meanwhile.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tess-${subnet}
spec:
  minAvailable: ${all_but_one}
  selector:
    matchLabels: { app.kubernetes.io/name: tess, subnet: "${subnet}" }
