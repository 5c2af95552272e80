package main

import (
	"strings"
	"testing"
)

func TestIngestNamesABadSetting(t *testing.T) {
	t.Parallel()
	const door = " http://127.0.0.1:1"
	for line, want := range map[string]string{
		"live.example.com":                             "not a front door's URL",
		door + "/whip/cup/game":                        "each encoder names its own",
		door + " --rtmps 127.0.0.1:0":                  "need each other",
		door + " --srt 127.0.0.1:0 --srt-passphrase x": "10 to 79 characters",
		door + " --rtmp 1935":                          "--rtmp: ",
		door + " --priority 1001":                      "from -1000 to 1000",
		door + " --trail 500":                          "such as 500ms",
		"--ladder" + door:                              "--ladder needs ffmpeg",
		"--ladder 180:300,360:800" + door:              "--ladder needs ffmpeg",
		"--ladder 360:600,360:400:av1" + door:          "--ladder needs ffmpeg",
		"--ladder 360:400:vp9" + door:                  "or HEIGHT:KBIT:av1",
		"--ladder=720p" + door:                         "is not HEIGHT:KBIT",
	} {
		if output, _ := run(t, nil, strings.Fields("ingest --ffmpeg /nowhere "+line)...); !strings.Contains(output, want) {
			t.Errorf("%s: %s", line, output)
		}
	}
	for value, want := range map[string]string{"true": "--ladder needs ffmpeg", "360:800": "--ladder needs ffmpeg", "high": "is not HEIGHT:KBIT", "false": "--rtmp: "} {
		if output, _ := run(t, []string{"SPILLWAY_LADDER=" + value}, strings.Fields("ingest --ffmpeg /nowhere --rtmp 1935"+door)...); !strings.Contains(output, want) {
			t.Errorf("SPILLWAY_LADDER=%s: %s", value, output)
		}
	}
}
