package spillway_test

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"spillway.example/spillway/internal/base/testkit"
)

func TestSystemdNeverGivesUpOnAService(t *testing.T) {
	for _, path := range testkit.Must(filepath.Glob("deploy/*.service")) {
		// systemd ignores the limit in any other section.
		unit, service, _ := strings.Cut(read(path), "\n[Service]\n")
		if !strings.Contains(unit, "\nStartLimitIntervalSec=0\n") || !strings.Contains(service, "\nRestart=always\n") {
			t.Errorf("with %s, five quick failures leave the service down", path)
		}
	}
}

func TestTheImageHasFFmpeg(t *testing.T) {
	stages := strings.Split(read("deploy/Dockerfile"), "\nFROM ")
	if !regexp.MustCompile(`apt-get install [^&]* ffmpeg\b`).MatchString(stages[len(stages)-1]) {
		t.Error("the image's last stage does not install it")
	}
}

func TestKubernetesTakesOneOriginAtATime(t *testing.T) {
	const ffmpegReturns = 30 // seconds
	var budgeted, paced bool
	for document := range strings.SplitSeq(read("deploy/kubernetes/fleet.yaml"), "\n---\n") {
		var object struct {
			Kind string
			Spec struct {
				MaxUnavailable int `yaml:"maxUnavailable"`
				Selector       struct {
					MatchLabels map[string]string `yaml:"matchLabels"`
				}
				Template struct {
					Spec struct {
						Containers []struct {
							Probe map[string]int `yaml:"readinessProbe"`
						}
					}
				}
			}
		}
		testkit.Must(0, yaml.Unmarshal([]byte(document), &object))
		if spec := object.Spec; spec.Selector.MatchLabels["role"] == "origin" {
			budgeted = budgeted || object.Kind == "PodDisruptionBudget" && spec.MaxUnavailable == 1
			paced = paced || object.Kind == "StatefulSet" && spec.Template.Spec.Containers[0].Probe["initialDelaySeconds"] > ffmpegReturns
		}
	}
	if !budgeted || !paced {
		t.Errorf("the origins have a disruption budget: %v; a restarted one counts as ready only once its senders are back: %v", budgeted, paced)
	}
}
