# A fleet on Kubernetes. docs/start/kubernetes.md has the steps, and says what has been tested.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: spillway
resources: [fleet.yaml]

images:
  - {name: spillway, newName: spillway, newTag: 0.7.0} # newName is where you have pushed the image

configMapGenerator:
  - name: settings
    literals:
      - SPILLWAY_URL=https://live.example.com
      - SPILLWAY_JOIN=origin-0.origins:7946,origin-1.origins:7946,origin-2.origins:7946

patches:
  - path: node.yaml
    target: {kind: StatefulSet|DaemonSet}
