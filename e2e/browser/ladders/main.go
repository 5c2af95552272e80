// Ladders publishes the lab's numbered pictures in several codecs, for the browser tests. ffmpeg makes all but the H.264 ones beforehand.
//
//	SPILLWAY_TOKEN=... ladders URL H264:360 VP8:180
//	ladders FILE.h264 360    # only writes the pictures of one height
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pion/webrtc/v4/pkg/media/ivfreader"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/synth"
)

const frameRate, groupFrames, seconds = 15, 15, 60

// encoders keep to a fine quantiser and, for AV1, a slower preset, so that every picture's number can be read. More threads would only wait for each other on a busy machine.
var encoders = map[string]string{
	"VP8": "libvpx -threads 1 -deadline realtime -cpu-used 16 -b:v 500k -qmax 20",
	"AV1": "libsvtav1 -preset 8 -crf 15 -svtav1-params pred-struct=1:lp=1",
}

func main() {
	if strings.HasSuffix(os.Args[1], ".h264") {
		testkit.Must(0, os.WriteFile(os.Args[1], bytes.Join(film(testkit.Must(strconv.Atoi(os.Args[2]))), nil), 0o600))
		return
	}
	options := client.PublishOptions{Token: os.Getenv("SPILLWAY_TOKEN"), Trail: new(time.Duration), Wait: true}
	layers := make([][][]byte, len(os.Args[2:]))
	var making sync.WaitGroup
	for layer, argument := range os.Args[2:] {
		codec, height, _ := strings.Cut(argument, ":")
		options.LayerCodecs = append(options.LayerCodecs, codec)
		making.Go(func() {
			if layers[layer] = film(testkit.Must(strconv.Atoi(height))); codec != "H264" {
				layers[layer] = convert(layers[layer], encoders[codec])
			}
		})
	}
	making.Wait()
	fmt.Println("publishing")
	publisher := testkit.Must(client.Publish(context.Background(), os.Args[1], options))
	defer publisher.Close()
	for n, began := 0, time.Now(); n < seconds*frameRate; n++ {
		captured := began.Add(time.Duration(n) * time.Second / frameRate)
		time.Sleep(time.Until(captured))
		for layer, frames := range layers {
			if err := publisher.WriteVideo(client.Picture{Layer: layer, Captured: captured, Data: frames[n]}); err != nil {
				panic(err)
			}
		}
	}
}

// film returns H.264 access units.
func film(height int) (frames [][]byte) {
	video, startCode := testkit.Must(synth.NewVideo(synth.VideoConfig{Height: height})), []byte{0, 0, 0, 1}
	sps, pps := video.ParameterSets()
	for n := range uint32(seconds * frameRate) {
		units, truth := video.Encode(synth.Shot{Frame: n, Key: n%groupFrames == 0, Bytes: 6 * height})
		if truth.Key {
			units = append([][]byte{sps, pps}, units...)
		}
		frames = append(frames, bytes.Join(append([][]byte{nil}, units...), startCode))
	}
	return frames
}

func convert(frames [][]byte, encoder string) (converted [][]byte) {
	group := strconv.Itoa(groupFrames)
	ffmpeg := exec.Command("ffmpeg", strings.Fields("-v error -threads 1 -r "+strconv.Itoa(frameRate)+" -f h264 -i - -c:v "+encoder+" -g "+group+" -keyint_min "+group+" -f ivf -")...)
	ffmpeg.Stdin, ffmpeg.Stderr = bytes.NewReader(bytes.Join(frames, nil)), os.Stderr
	reader, _, err := ivfreader.NewWith(bytes.NewReader(testkit.Must(ffmpeg.Output())))
	for err == nil {
		var frame []byte
		if frame, _, err = reader.ParseNextFrame(); err == nil {
			converted = append(converted, frame)
		}
	}
	if !errors.Is(err, io.EOF) {
		panic(err)
	}
	return converted
}
