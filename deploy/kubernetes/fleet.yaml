# The three origins are also the seeds and the voters, so they need names that last.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: origin}
spec:
  replicas: 3
  serviceName: origins
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: spillway, role: origin}}
  template:
    metadata: {labels: {app: spillway, role: origin}}
    spec:
      nodeSelector: {spillway-role: origin}
      containers:
        - name: spillway
          args: [node, --role=origin, --no-door]
          # The default directory goes by the machine's name, and a claim may move to another machine.
          env: [{name: SPILLWAY_STATE_DIR, value: /var/lib/spillway}]
          # Disruption budgets ignore minReadySeconds, and so do parallel StatefulSets before Kubernetes 1.34. Both heed readiness.
          readinessProbe: {initialDelaySeconds: 45}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
---
# Draining machines, as a cluster's upgrade does, takes one origin at a time.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: origins}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: spillway, role: origin}}
---
apiVersion: v1
kind: Service
metadata: {name: origins}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # a node is ready only once it has found the others
  selector: {app: spillway, role: origin}
  ports: [{name: gossip, port: 7946}]
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: relay}
spec:
  selector: {matchLabels: {app: spillway, role: relay}}
  template:
    metadata: {labels: {app: spillway, role: relay}}
    spec:
      nodeSelector: {spillway-role: relay}
      containers: [{name: spillway, args: [node, --role=relay, --no-door]}]
---
# Add --max-mbit and --max-packets, as spillway calibrate measures them.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: edge}
spec:
  selector: {matchLabels: {app: spillway, role: edge}}
  template:
    metadata: {labels: {app: spillway, role: edge}}
    spec:
      nodeSelector: {spillway-role: edge}
      containers: [{name: spillway, args: [node, --role=edge, --no-door]}]
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: door}
spec:
  selector: {matchLabels: {app: spillway, role: door}}
  template:
    metadata: {labels: {app: spillway, role: door}}
    spec:
      nodeSelector: {spillway-role: door}
      containers: [{name: spillway, args: [node, --role=door, --tls-cert=/etc/spillway/fullchain.pem, --tls-key=/etc/spillway/privkey.pem]}]
---
apiVersion: v1
kind: Service
metadata: {name: doors}
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local # so that doors see their clients' addresses
  selector: {app: spillway, role: door}
  ports: [{name: https, port: 443, targetPort: 8080}]
