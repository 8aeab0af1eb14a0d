# Gateways for the network that `tess manifests` describes. Set the image, and first:
# kubectl create secret tls tess-gateway --cert=chain.pem --key=key.pem
apiVersion: v1
kind: ConfigMap
metadata:
  name: tess-gateway
data:
  gateway.toml: |
    network = "/etc/tess-network/network.json"
    # Otherwise it would size itself to the machine, and not to its request. Each thread can need 1 GiB more.
    threads = 1
    [listen]
    api = "0.0.0.0:7200"
    admin = "0.0.0.0:7201"
    [api_tls]
    certificate = "/etc/tess-tls/tls.crt"
    key = "/etc/tess-tls/tls.key"
    [log]
    format = "json"
---
apiVersion: v1
kind: Service
metadata:
  name: tess-gateway
spec:
  type: LoadBalancer
  # Keeps clients' addresses, by which a gateway shares out its time.
  externalTrafficPolicy: Local
  selector: { app.kubernetes.io/name: tess-gateway }
  # List all three in the network file. A browser dials one port of an address at a time, so it could not race gateways.
  ports:
    - { name: api, port: 443, targetPort: api }
    - { name: api-2, port: 8443, targetPort: api }
    - { name: api-3, port: 9443, targetPort: api }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: tess-gateway
spec:
  replicas: 3
  selector:
    matchLabels: { app.kubernetes.io/name: tess-gateway }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tess-gateway }
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: "7201" }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: gateway
          image: tess
          args: [gateway, --config, /etc/tess/gateway.toml]
          ports:
            - { name: api, containerPort: 7200 }
            - { name: admin, containerPort: 7201 }
          livenessProbe: { httpGet: { path: /livez, port: admin }, timeoutSeconds: 5 }
          readinessProbe: { httpGet: { path: /readyz, port: admin }, periodSeconds: 2 }
          resources:
            requests: { cpu: "1", memory: 2Gi }
            limits: { memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/tess, readOnly: true }
            - { name: network, mountPath: /etc/tess-network, readOnly: true }
            - { name: tls, mountPath: /etc/tess-tls, readOnly: true }
      volumes:
        - { name: config, configMap: { name: tess-gateway } }
        - { name: network, configMap: { name: tess-network } }
        - { name: tls, secret: { secretName: tess-gateway } }
