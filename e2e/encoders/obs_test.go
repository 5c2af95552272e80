//go:build e2e

package encoders

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

var withOBS = flag.Bool("obs", false, "send from OBS Studio too, which takes the packages obs-studio, xvfb and xauth, and three cores")

// OBS is given a server, a key and a film. Its output settings are as it was installed.
func TestOBSPlaysOnItsDefaults(t *testing.T) {
	if !*withOBS {
		t.Skip("it needs -obs")
	}
	g, film := startGateway(t, door()), filepath.Join(t.TempDir(), "film.mp4")
	testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=640x360:r=30 -f lavfi -i sine=r=48000 -t 20 -preset ultrafast "+film)...).Output())
	for scheme, service := range map[string]func(t *testing.T) (server, key string){
		"rtmp": func(t *testing.T) (string, string) {
			return g.urls["rtmp"] + "/" + broadcast + "/" + streamOf(t), fleet.PublishToken
		},
		"srt": func(t *testing.T) (string, string) { return g.urls["srt"] + "?passphrase=" + passphrase, target(t) },
	} {
		t.Run("obs-by-"+scheme, func(t *testing.T) {
			server, key := service(t)
			obs := obsCommand(t, server, key, film)
			t.Cleanup(func() { _ = syscall.Kill(-obs.Process.Pid, syscall.SIGKILL) }) // its X server too
			publish(t, obs)
			pictures, _ := take(t, join(t), 20*time.Second)
			wantPlayable(t, pictures)
			sender := senderOf(t)
			if t.Logf("%d pictures; the layers are %+v", len(pictures), sender.Layers); len(sender.Warnings) > 0 {
				t.Errorf("the operator sees %+v", sender.Warnings)
			}
			if log := g.output.String(); !strings.Contains(log, "since it has B-frames") || strings.Contains(log, "a feed has ended") {
				t.Error("the feed was not converted, or was ended")
			}
		})
	}
}

func obsCommand(t *testing.T, server, key, film string) *exec.Cmd {
	home := t.TempDir()
	for name, text := range map[string]string{
		"global.ini":                           "[General]\nFirstRun=true\nLastVersion=486539266\n", // which skips its wizard
		"basic/profiles/Untitled/basic.ini":    "[General]\nName=Untitled\n",
		"basic/profiles/Untitled/service.json": fmt.Sprintf(`{"type": "rtmp_custom", "settings": {"server": %q, "key": %q}}`, server, key),
		"basic/scenes/Untitled.json": fmt.Sprintf(`{"name": "Untitled", "current_scene": "Scene", "current_program_scene": "Scene", "sources": [
			{"id": "ffmpeg_source", "name": "Film", "mixers": 255, "settings": {"local_file": %q, "looping": true}},
			{"id": "scene", "name": "Scene", "settings": {"items": [{"name": "Film", "visible": true, "scale": {"x": 2, "y": 2}, "align": 5}]}}]}`, film),
	} {
		path := filepath.Join(home, "obs-studio", name)
		testkit.Must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		testkit.Must(0, os.WriteFile(path, []byte(text), 0o600))
	}
	cmd := exec.Command("xvfb-run", "-a", "-s", "-screen 0 1280x720x24", "obs", "--multi", "--startstreaming", "--minimize-to-tray")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), "HOME="+home, "XDG_CONFIG_HOME="+home), &syscall.SysProcAttr{Setpgid: true}
	cmd.WaitDelay = time.Second
	return cmd
}
