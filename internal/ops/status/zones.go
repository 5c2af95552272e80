package status

import (
	"fmt"
	"io"
	"slices"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// ZoneLoss is what the loss of all nodes of one zone would do now.
type ZoneLoss struct {
	Zone    string `json:"zone"`
	Viewers int    `json:"viewers"`
	// Covered is how many of them have a backup in another zone. The others play on only if their players reconnect.
	Covered int `json:"covered"`
	// Obstacle says why the rest of the fleet could not serve them. It is empty if it could.
	Obstacle string `json:"obstacle,omitempty"`
	// LosesMajority says that too few voters would be left to revoke anybody, or to allow keyframe requests.
	LosesMajority bool `json:"loses_majority,omitempty"`
	// HighestLayer is the highest, from 0, that the other edges' links would then carry for everyone. It is nil if no known limit would lower a layer.
	HighestLayer *int `json:"highest_layer,omitempty"`
	// Interrupted are the streams that no sender elsewhere could take over. They go on once a sender has published again.
	Interrupted []string `json:"interrupted,omitempty"`
}

// zoneLosses returns those of all zones, by name, unless there is only one.
func zoneLosses(nodes []Node) (losses []ZoneLoss) {
	var zones []string
	for _, node := range nodes {
		if node.State == Ready {
			zones = append(zones, node.Zone)
		}
	}
	slices.Sort(zones)
	if zones = slices.Compact(zones); len(zones) < 2 {
		return nil
	}
	for _, zone := range zones {
		losses = append(losses, lossOf(zone, nodes, len(zones)))
	}
	return losses
}

func lossOf(zone string, nodes []Node, zones int) ZoneLoss {
	others := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Zone == zone || n.State != Ready })
	outage := outageOf(nodes, func(n Node) bool { return n.Zone == zone }, noSender)
	loss, room := ZoneLoss{Zone: zone, Interrupted: outage.Interrupted, LosesMajority: outage.LosesMajority}, 0
	var lost Node
	for _, n := range nodes {
		if n.Zone != zone {
			continue
		}
		lost.Viewers, loss.Covered, lost.ZoneOnly = lost.Viewers+n.Viewers, loss.Covered+min(n.CoveredAbroad, n.Viewers), lost.ZoneOnly || n.ZoneOnly
		lost.Room.LowestBitrate, lost.Room.LowestPackets = lost.Room.LowestBitrate+n.Room.LowestBitrate, lost.Room.LowestPackets+n.Room.LowestPackets
	}
	for _, n := range others {
		room += n.roomFor(lost, true)
	}
	switch loss.Viewers = lost.Viewers; {
	case len(outage.Lacks) > 0:
		loss.Obstacle = "it has every " + outage.Lacks[0]
	case lost.Viewers == 0:
	case lost.ZoneOnly:
		loss.Obstacle = "it has --zone-only"
	case room < lost.Viewers:
		loss.Obstacle = fmt.Sprintf("the other edges have room for %d of its %d viewers", room, lost.Viewers)
	case zones == 2:
		loss.Obstacle = "sessions migrate between zones only with a node in a third, so its viewers must reconnect"
	default:
		loss.HighestLayer = highestLayer(nodes, others)
	}
	return loss
}

// highestLayer estimates the highest layer on which some edges' links carry the viewers of all nodes. It returns nil if they carry all that is wanted.
func highestLayer(nodes, edges []Node) *int {
	var links, lowest, wanted float64
	for _, n := range edges {
		if n.Seats > 0 && n.Room.MostBitrate == 0 {
			return nil
		}
		links += float64(n.Room.MostBitrate)
	}
	var watched, extra [media.MaxLayers]float64 // by layer: its viewers, and its senders' bitrate above that of their lowest
	for _, n := range nodes {
		lowest, wanted = lowest+float64(n.Room.LowestBitrate), wanted+float64(n.Room.WantedBitrate)
		for layer := range watched {
			watched[layer] += float64(n.Layers[layer])
			for _, s := range n.Senders {
				if s.State == signal.OnAir && len(s.Layers) > 0 {
					extra[layer] += float64(s.Layers[min(layer, len(s.Layers)-1)].Bitrate - s.Layers[0].Bitrate)
				}
			}
		}
	}
	if wanted <= links {
		return nil
	}
	extraUpTo := func(highest int) (sum float64) {
		for layer, viewers := range watched {
			sum += viewers * extra[min(layer, highest)]
		}
		return sum
	}
	highest := media.MaxLayers - 2
	for highest > 0 && (wanted-lowest)*extraUpTo(highest) >= (links-lowest)*extraUpTo(media.MaxLayers-1) {
		highest--
	}
	return &highest
}

func (f Fleet) writeZoneLosses(w io.Writer) {
	if len(f.ZoneLosses) > 0 {
		fmt.Fprintln(w)
	}
	for _, loss := range f.ZoneLosses[:min(len(f.ZoneLosses), mostNamed)] {
		name := "zone " + loss.Zone
		if loss.Zone == "" {
			name = "the nodes without a zone"
		}
		fmt.Fprintf(w, "Loss of %s:\t%s\n", name, loss.describe())
	}
}

func (loss ZoneLoss) describe() string {
	if loss.Obstacle != "" {
		return "not survived: " + loss.Obstacle
	}
	text := "survived"
	if loss.LosesMajority {
		text = "not survived by a majority of the voters, so nobody could be revoked; its viewers are served"
	}
	if loss.HighestLayer != nil {
		text += fmt.Sprintf(", on layer %d at most", *loss.HighestLayer)
	} else if loss.Viewers > 0 {
		text += ", on the present layers as far as links are known"
	}
	if uncovered := loss.Viewers - loss.Covered; uncovered > 0 {
		text += fmt.Sprintf("; %d of its %d viewers must reconnect", uncovered, loss.Viewers)
	}
	if len(loss.Interrupted) > 0 {
		text += fmt.Sprintf("; the senders of %s must publish again", shortList(loss.Interrupted))
	}
	return text
}
