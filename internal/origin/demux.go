package origin

import (
	"slices"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
)

// takeoverSilence is how long a track's source must be silent before a new SSRC may replace it.
const takeoverSilence = time.Second

// demux finds each packet's track. A session has one video and one audio line, which the
// payload type or the offer's SSRCs tell apart. It remembers SSRCs, since rids soon stop coming.
type demux struct {
	video, audio *offer.Input // either may be nil

	originals, repairs [media.Tracks]binding
}

type binding struct {
	ssrc  uint32
	heard mono.Time // zero while unbound
}

// source is where a packet belongs.
type source struct {
	track    media.TrackID
	repair   bool // it is RTX
	replaced bool // its SSRC has just taken the track over from another
}

func (d *demux) layers() int {
	if d.video == nil {
		return 0
	}
	return max(1, len(d.video.RIDs), len(d.video.SSRCs))
}

// route reports false for a packet that belongs to no track. Padding binds no SSRC,
// since browsers probe on one of their own, which would keep the true one out.
func (d *demux) route(now mono.Time, header *rtp.Header, padding bool) (source, bool) {
	input := d.inputOf(header)
	if input == nil {
		return source{}, false
	}
	found, bindings := source{repair: header.PayloadType != input.PayloadType}, &d.originals
	if found.repair {
		bindings = &d.repairs
	}
	var known bool
	if found.track, known = find(bindings, header.SSRC); !known {
		if found.track, known = d.identify(input, header, found.repair); !known || padding {
			return source{}, false
		}
		old := bindings[found.track]
		if now.Sub(old.heard) < takeoverSilence {
			return source{}, false
		}
		found.replaced = old.heard != 0
	}
	if (found.track == media.Audio) != (input == d.audio) || input != d.audio && d.video.Layer(int(found.track)).Codec != input.Codec {
		return source{}, false
	}
	bindings[found.track] = binding{header.SSRC, now}
	return found, true
}

// trackOf returns the track that an SSRC carries or, failing that, was announced for:
// a first sender report may come before the first packet.
func (d *demux) trackOf(ssrc uint32) (media.TrackID, bool) {
	if slot, ok := find(&d.originals, ssrc); ok {
		return slot, true
	}
	if d.audio != nil && announced(d.audio, ssrc, false) >= 0 {
		return media.Audio, true
	}
	if d.video == nil {
		return 0, false
	}
	// A rid, when it comes, may put the source in another slot than the order of the offer.
	layer := announced(d.video, ssrc, false)
	return media.TrackID(layer), layer >= 0 && len(d.video.RIDs) == 0
}

// transportCC returns the packet's transport-wide sequence number as it is on the wire, if it has one.
func (d *demux) transportCC(header *rtp.Header) []byte {
	if input := d.inputOf(header); input != nil {
		return extension(header, input.Extensions.TransportCC)
	}
	return nil
}

// inputOf goes by the payload type, and by the SSRC where both lines have the same one.
func (d *demux) inputOf(header *rtp.Header) (video *offer.Input) {
	if d.video != nil {
		video = d.video.With(header.PayloadType)
	}
	if d.audio != nil && d.audio.With(header.PayloadType) != nil && (video == nil || announced(d.audio, header.SSRC, false) >= 0) {
		return d.audio
	}
	return video
}

// identify places a new SSRC by its rid, by the offer's list of sources, or as the only layer.
func (d *demux) identify(input *offer.Input, header *rtp.Header, repair bool) (media.TrackID, bool) {
	if input == d.audio {
		return media.Audio, true
	}
	rid := extension(header, input.Extensions.RID)
	if repaired := extension(header, input.Extensions.RepairedRID); repair && repaired != nil {
		rid = repaired
	}
	layer := slices.Index(input.RIDs, string(rid))
	if layer < 0 {
		layer = announced(input, header.SSRC, repair)
	}
	if layer < 0 {
		return 0, d.layers() == 1
	}
	return media.TrackID(layer), true
}

func find(bindings *[media.Tracks]binding, ssrc uint32) (media.TrackID, bool) {
	slot := slices.IndexFunc(bindings[:], func(b binding) bool { return b.heard != 0 && b.ssrc == ssrc })
	return media.TrackID(slot), slot >= 0
}

// announced returns the SSRC's place in the offer, or -1.
func announced(input *offer.Input, ssrc uint32, repair bool) int {
	return slices.IndexFunc(input.SSRCs, func(pair offer.SSRCPair) bool {
		return !repair && pair.SSRC == ssrc || repair && pair.RTXSSRC == ssrc
	})
}

func extension(header *rtp.Header, id uint8) []byte {
	if id == 0 {
		return nil
	}
	return header.GetExtension(id)
}
