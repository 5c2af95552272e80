package node

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/sim/virtual"
)

func TestProbesNeedNoToken(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.Admin = "0.0.0.0:0" })
		c.expect(c.do(http.MethodGet, n.adminURL()+"/readyz", ""), http.StatusOK, "")
		<-n.Drain()
		c.expect(c.do(http.MethodGet, n.adminURL()+"/readyz", ""), http.StatusServiceUnavailable, "")
		c.expect(c.do(http.MethodGet, n.adminURL()+"/healthz", "", "Authorization", "Bearer long-expired"), http.StatusOK, "")
	})
}

func TestANodeThatWasStoppedCleanlyIsNotUnreachable(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, lost, stopped := c.add("origin", "origin"), c.add("lost", "edge"), c.add("stopped", "edge")
		<-stopped.Drain()
		stopped.Close()
		lost.Close()
		c.nodes = c.nodes[:1]
		time.Sleep(time.Minute)
		if metrics := c.do(http.MethodGet, origin.adminURL()+"/metrics", "").body; !strings.Contains(metrics, "\nspillway_members_absent 1\n") {
			t.Error("the lost node is not the only absent one")
		}
		for _, asked := range []*Node{origin, c.add("new", "edge")} {
			got := map[string]string{}
			for _, n := range c.survey(asked).Nodes {
				got[n.Name] = fmt.Sprint(n.State, " ", len(n.Warnings))
			}
			if got["lost"] != "unreachable 1" || got["stopped"] != "stopped 0" {
				t.Errorf("%s gives these states and numbers of warnings: %v", asked.plan.Name, got)
			}
		}
	})
}

func TestAnOriginReportsOnlyStreamsThatWereEndedOnPurpose(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge")
		ended, crashed, stalled := c.publish(n, "ended", 0), c.publish(n, "crashed", 0), c.publish(n, "stalled", 0)
		c.publish(n, "drained", 0)
		crashed.Restart(time.Hour, false)
		stalled.SetPaused(true)
		time.Sleep(5 * time.Second)
		ended.Close()
		stalled.Close()
		time.Sleep(time.Minute)
		<-n.Drain()
		reported := func() string {
			return strings.Join(regexp.MustCompile(`_stream_ended_timestamp_seconds{.*}`).FindAllString(c.do(http.MethodGet, n.adminURL()+"/metrics", "").body, -1), "")
		}
		if got := reported(); got != `_stream_ended_timestamp_seconds{stream="cup/ended"}` {
			t.Errorf("the origin reports %s", got)
		}
		if time.Sleep(2 * time.Minute); reported() != "" {
			t.Error("the series stays")
		}
	})
}

func TestAStreamsEndOnPurposeOutlastsARollingRestart(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, edge := c.add("origin", "origin"), c.add("edge", "edge")
		sender := c.publish(edge, "ended", 0)
		time.Sleep(5 * time.Second)
		sender.Close()
		time.Sleep(time.Second)
		<-origin.Drain()
		later := c.add("later", "origin")
		<-edge.Drain()
		reported := func() bool {
			return strings.Contains(c.do(http.MethodGet, later.adminURL()+"/metrics", "").body, `_stream_ended_timestamp_seconds{stream="cup/ended"}`)
		}
		if !reported() {
			t.Error("the node that remains does not report the end")
		}
		if time.Sleep(2 * time.Minute); reported() {
			t.Error("the series stays")
		}
	})
}

func TestALostNodeIsStillShownAfterARollingRestart(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		first, lost := c.add("first", "origin"), c.add("lost", "edge")
		lost.Close()
		c.nodes = c.nodes[:1]
		time.Sleep(time.Minute)
		second := c.add("second", "origin")
		<-first.Drain()
		first.Close()
		time.Sleep(time.Minute)
		got := map[string]string{}
		for _, n := range c.survey(second).Nodes {
			got[n.Name] += string(n.State)
		}
		if got["lost"] != "unreachable" {
			t.Errorf("the states are %v", got)
		}
	})
}
