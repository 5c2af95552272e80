package viewer

import "testing"

func TestTargetURLs(t *testing.T) {
	after := []cursor{{}, {9, true}}
	for endpoint, want := range map[string]string{
		"http://a/whep/cup?streams=game,cam1&edge=e": "http://a/whep/cup?after=%2C9&streams=game%2Ccam1&ticket=T",
		"https://a/live/whep/cup/game":               "https://a/live/whep/cup/game?after=9&ticket=T",
		"http://a:1985/rtc/v1/whep/?stream=game":     "http://a:1985/rtc/v1/whep/?after=9&stream=game&ticket=T",
		"http://a/game/whep":                         "http://a/game/whep?after=9&ticket=T",
	} {
		target, err := ParseTarget(endpoint, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got := target.url(target.doors.All[0], ticket{text: "T", played: true}, after[len(after)-target.streams:]); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestBadTargets(t *testing.T) {
	for _, endpoint := range []string{"", "a:8080/whep/cup/game", "rtmp://a/live", "http://a/whep/cup?streams=1,2,3,4,5,6,7,8,9"} {
		if _, err := ParseTarget(endpoint, nil); err == nil {
			t.Errorf("%q was accepted", endpoint)
		}
	}
	target, _ := ParseTarget("http://a/whep/cup?streams=1,2,3", nil)
	for _, layers := range [][]int{{}, {0, 1}, {3}, {-1}} {
		if _, err := target.WithLayers(layers); err == nil {
			t.Errorf("layers %v were accepted", layers)
		}
	}
}
