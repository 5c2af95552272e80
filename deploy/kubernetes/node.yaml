# What every role has in common. It is merged into each workload of fleet.yaml, whatever its kind and name.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: any}
spec:
  minReadySeconds: 45 # in a rolling update, viewers get new backups and senders reconnect before the next node goes; ffmpeg needs 30 s
  template:
    spec:
      # Media goes straight to each machine, and must not pass a NAT or a Service.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      terminationGracePeriodSeconds: 30 # a drain takes 25 s at most
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 65534, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: spillway
          image: spillway
          envFrom: [{configMapRef: {name: settings}}]
          env:
            - {name: SPILLWAY_ADVERTISE, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: SPILLWAY_ADMIN, value: "[$(SPILLWAY_ADVERTISE)]:8081"}
            - {name: SPILLWAY_SECRET_FILE, value: /etc/spillway/cluster.key}
            - {name: SPILLWAY_REVOKED_FILE, value: /etc/spillway/revoked.txt}
            - {name: XDG_CONFIG_HOME, value: /var/lib/spillway} # the default state directory is under this
          ports:
            - {name: admin, containerPort: 8081}
            - {name: gossip, containerPort: 7946}
          # With ?balancer a door passes while every origin is down, so that the doors' Service can tell viewers why.
          readinessProbe:
            httpGet:
              path: /readyz?balancer
              port: admin
            periodSeconds: 2
          livenessProbe: {httpGet: {path: /healthz, port: admin}, timeoutSeconds: 5, failureThreshold: 6}
          # A limit on the processor would pause the node ten times a second, so it has none.
          resources: {requests: {cpu: "1", memory: 1Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: secrets, mountPath: /etc/spillway, readOnly: true}, {name: state, mountPath: /var/lib/spillway}]
      volumes:
        - {name: secrets, secret: {secretName: spillway, defaultMode: 0440}}
        # This outlasts a crash or a reboot, and a new pod copies from the others. The origins' claims take its place.
        - {name: state, emptyDir: {}}
