package packager

import (
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// This file has what Apple's player needs of a live playlist's address. journal/apples-rules.md has the alternatives.

const (
	// define is the parameter that has a playlist name its token by a variable. Viewers share a playlist in a cache, so it cannot hold the token itself.
	define = "define"
	// fixedMap, and a layer's name, is the parameter that names the one initialisation section of that layer's playlist.
	fixedMap = "map-"
)

var coreMediaBuild = regexp.MustCompile(`^AppleCoreMedia/1\.0\.0\.(\d\d)`)

// knowsQueryVariables reports whether Apple's player asks, from iOS 17 or macOS 14 on. Older players refuse a playlist that has such a variable.
func knowsQueryVariables(w http.ResponseWriter, r *http.Request) bool {
	const iOS17, macOS14 = 21, 23
	w.Header().Add("Vary", "User-Agent")
	match := coreMediaBuild.FindStringSubmatch(r.UserAgent())
	if match == nil {
		return false
	}
	build, _ := strconv.Atoi(match[1]) // it is two digits
	return build >= macOS14 || build >= iOS17 && !strings.Contains(r.UserAgent(), "Macintosh")
}

// fixMaps gives each layer whose sender has been changing its size one initialisation section for good.
// Another would need a discontinuity, and packagers can agree on those only where the sender changes.
func fixMaps(offers []hls.Offer, query url.Values) {
	for i, offer := range offers {
		if init, err := cmaf.InBand(offer.Init.InBandName()); offer.Changes && err == nil {
			offers[i].Init = init
			query.Set(fixedMap+offer.Rendition.String(), init.Name)
		}
	}
}

// applyAddress gives a playlist the initialisation section that its address names, and reports that lead where the index would.
func applyAddress(playlist *hls.Playlist, rendition hls.Rendition, query url.Values) error {
	if name := query.Get(fixedMap + rendition.String()); name != "" {
		if _, err := cmaf.InBand(name); err != nil {
			return signal.Refuse(signal.BadRequest, "%v; take this playlist's address from index.m3u8", err)
		}
		playlist.FixMap(name)
	}
	shared := maps.Clone(query)
	maps.DeleteFunc(shared, func(name string, _ []string) bool {
		return name == "token" || name == lineage || strings.HasPrefix(name, "_HLS_")
	})
	playlist.AddressReports(shared, query.Get(define) == "token" && query.Has("token"))
	return nil
}
