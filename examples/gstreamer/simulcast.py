#!/usr/bin/python3
"""Publish over WHIP with GStreamer's webrtcbin, in three H.264 layers.

Usage: WHIP_TOKEN=... simulcast.py URL

Replace the two test sources with real ones, and set LAYERS to suit them. Ctrl-C ends the stream.
"""
import random
import sys

from whip import Gst, publish  # first, since it chooses the versions

import gi

gi.require_version("GstRtp", "1.0")
from gi.repository import GstRtp  # noqa: E402

MID = "urn:ietf:params:rtp-hdrext:sdes:mid"
RID = "urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id"
REPAIRED_RID = "urn:ietf:params:rtp-hdrext:sdes:repaired-rtp-stream-id"

LAYERS = [(160, 90, 100), (320, 180, 300), (640, 360, 800)]  # width, height and kbit/s

# Without the queue behind the funnel, the layer with the most packets falls up to a second behind the others.
SOURCES = """
    webrtcbin name=whip0 bundle-policy=max-bundle
    videotestsrc is-live=true horizontal-speed=4 ! video/x-raw,format=I420,width=640,height=360,framerate=30/1 ! tee name=pictures
    rtpfunnel name=layers ! queue ! capsfilter name=simulcast ! whip0.sink_0
    audiotestsrc is-live=true ! audio/x-raw,rate=48000,channels=2 ! opusenc perfect-timestamp=true ! rtpopuspay
      ! application/x-rtp,media=audio,encoding-name=OPUS,clock-rate=48000,payload=111 ! whip0.sink_1
"""
# Every layer gets the same pictures and counts them alike, so their keyframes fall together.
LAYER = """
    pictures. ! queue ! videoscale ! video/x-raw,width={width},height={height},pixel-aspect-ratio=1/1
      ! openh264enc rate-control=bitrate bitrate={kbit}000 gop-size=60 scene-change-detection=false complexity=low
      ! h264parse ! rtph264pay name=pay{rid} pt=96 ssrc={ssrc} mtu=1200 aggregate-mode=zero-latency timestamp-offset={clock} ! layers.
"""


def build():
    text = SOURCES
    clock = random.getrandbits(31)  # one RTP clock shows the origin exactly which pictures belong together
    for rid, (width, height, kbit) in enumerate(LAYERS):
        text += LAYER.format(rid=rid, ssrc=random.getrandbits(31), clock=clock, width=width, height=height, kbit=kbit)
    pipeline = Gst.parse_launch(text)
    name_layers(pipeline, len(LAYERS))
    return pipeline


def name_layers(pipeline, count):
    """Put each layer's name (rid) in its packets, and all the names in the offer."""
    rids = [str(rid) for rid in range(count)]
    for rid in rids:
        for number, (uri, settings) in enumerate([(MID, {"mid": "video0"}), (RID, {"rid": rid}), (REPAIRED_RID, {})], 1):
            extension = GstRtp.RTPHeaderExtension.create_from_uri(uri)
            extension.set_id(number)
            for name, value in settings.items():
                extension.set_property(name, value)
            pipeline.get_by_name(f"pay{rid}").emit("add-extension", extension)
    pipeline.get_by_name("simulcast").props.caps = Gst.Caps.from_string(
        "application/x-rtp,media=video,encoding-name=H264,clock-rate=90000,payload=96,packetization-mode=(string)1,a-mid=video0,"
        f'extmap-1="{MID}",extmap-2="{RID}",extmap-3="{REPAIRED_RID}",'
        + "".join(f"rid-{rid}=send," for rid in rids) + f'a-simulcast="send {";".join(rids)}"'
    )


if __name__ == "__main__":
    sys.exit(publish(build(), sys.argv[1]))
