# Node ${node}. First: kubectl create secret generic ${name} --from-file=identity.json
# Add --from-file=keys if the ceremony has left that folder, as it does for a newcomer or an added subnet.
apiVersion: v1
kind: ConfigMap
metadata:
  name: ${name}
data:
  node.toml: |
    network = "/etc/tess-network/network.json"
    identity = "/run/tess/identity.json"
    data = "/var/lib/tess/data"
    keys = "/var/lib/tess/keys"
    module_cache = "/var/lib/tess/modules"
    memory_budget_mib = 2048
    [listen]
    peer = "0.0.0.0:${peer_port}"
    api = "0.0.0.0:${api_port}"
    admin = "0.0.0.0:${admin_port}"
    [log]
    format = "json"
---
apiVersion: v1
kind: Service
metadata:
  name: ${name}
spec:
  clusterIP: None
  # No node is ready until it has found a quorum of the others, and a founder until a governor has reached it.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: tess, node: "${node}" }
  ports:
    - { name: peer, port: ${peer_port} }
    - { name: api, port: ${api_port} }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ${name}
spec:
  # Two processes with one node's keys would be a liar.
  replicas: 1
  serviceName: ${name}
  # Otherwise a new image would restart all nodes at once, and would never replace one that is not ready.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app.kubernetes.io/name: tess, node: "${node}" }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tess, subnet: "${subnet}", node: "${node}" }
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: "${admin_port}" }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: tess, subnet: "${subnet}" }
      initContainers:
        # A mounted secret is readable by the pod's group, and a node refuses such a file.
        - name: identity
          image: "${image}"
          command: [install, --mode=600, /secret/identity.json, /run/tess/identity.json]
          securityContext: { allowPrivilegeEscalation: false, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: secret, mountPath: /secret, readOnly: true }
            - { name: identity, mountPath: /run/tess }
        # A new volume gets the key folder from the secret. It is never copied again, since the node erases old shares from it.
        # Each mount opens the volume's files to the pod's group too, and the shares of later epochs are among them.
        - name: keys
          image: "${image}"
          command: [sh, -c, "set -e; cd /var/lib/tess; rm -rf keys.new; for file in /secret/shares-* /secret/subnet-* /secret/epoch-of-*; do [ -e keys ] || [ ! -e $file ] || install -D -t keys.new $file; done; [ ! -e keys.new ] || { sync keys.new/* keys.new; mv keys.new keys; }; [ ! -e keys ] || chmod -R go= keys"]
          securityContext: { allowPrivilegeEscalation: false, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: secret, mountPath: /secret, readOnly: true }
            - { name: data, mountPath: /var/lib/tess }
      containers:
        - name: node
          image: "${image}"
          args: [node, --config, /etc/tess/node.toml]
          ports:
            - { name: peer, containerPort: ${peer_port} }
            - { name: api, containerPort: ${api_port} }
            - { name: admin, containerPort: ${admin_port} }
          # A node reads its log back before it listens.
          startupProbe: { httpGet: { path: /livez, port: admin }, periodSeconds: 2, failureThreshold: 150 }
          livenessProbe: { httpGet: { path: /livez, port: admin }, timeoutSeconds: 5 }
          readinessProbe: { httpGet: { path: /readyz, port: admin }, periodSeconds: 2 }
          # No limit on CPU: a throttled node is a slow maker.
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/tess, readOnly: true }
            - { name: network, mountPath: /etc/tess-network, readOnly: true }
            # The operator puts founding.json here once, and the node removes it. It must be in no secret or manifest.
            - { name: identity, mountPath: /run/tess }
            - { name: data, mountPath: /var/lib/tess }
      volumes:
        - { name: config, configMap: { name: ${name} } }
        - { name: network, configMap: { name: tess-network } }
        - { name: secret, secret: { secretName: ${name}, defaultMode: 288 } }
        - { name: identity, emptyDir: { medium: Memory } }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: ${disk_gib}Gi }
