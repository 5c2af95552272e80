// Package encoders tests unmodified encoders against a real fleet on loopback.
//
// It needs ffmpeg 8 or later on PATH, and GStreamer with its Python bindings:
//
//	go test -tags e2e ./e2e/encoders
package encoders
