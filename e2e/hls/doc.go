// Package hls tests packagers with real programs: ffmpeg plays their streams and recordings, and Varnish caches them for a crowd.
//
//	go test -tags e2e -v ./e2e/hls
//	go test -tags e2e -v ./e2e/hls -run Cache -viewers 10000 -watch 30s
package hls
