// Package migration tests that five stock WebRTC clients, none of which ever asks again, play on when their edges fail.
//
// It needs Chromium, Firefox, GStreamer, ffmpeg 8, nftables and `npm ci`:
//
//	go test -tags e2e -v ./e2e/migration
package migration
