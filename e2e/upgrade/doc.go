// Package upgrade replaces every node of a running fleet with another release, and then rolls it back.
//
//	go test -tags e2e ./e2e/upgrade
//	go test -tags e2e ./e2e/upgrade -run Previous -previous COMMIT
package upgrade
