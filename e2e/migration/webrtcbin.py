#!/usr/bin/python3
"""Watch over WHEP with GStreamer's webrtcbin, and print the time of each decoded frame and each change of state.

Usage: webrtcbin.py URL
"""

import os
import sys
import time
import urllib.request

import gi

gi.require_versions({"Gst": "1.0", "GstSdp": "1.0", "GstWebRTC": "1.0"})
from gi.repository import GLib, Gst, GstSdp, GstWebRTC  # noqa: E402

CAPS = {
    "video": "encoding-name=VP8,clock-rate=90000,payload=96,rtcp-fb-nack-pli=true",
    "audio": "encoding-name=OPUS,clock-rate=48000,payload=111,encoding-params=(string)2",
}
DECODERS = {"video": "rtpvp8depay wait-for-keyframe=true ! vp8dec", "audio": "rtpopusdepay ! opusdec"}


def report(event: str) -> None:
    os.write(1, f"{time.time_ns() // 10**6} {event}\n".encode())


def decode(rtc: Gst.Element, pad: Gst.Pad) -> None:
    kind = "video" if "VP8" in (pad.get_current_caps() or pad.query_caps()).to_string() else "audio"
    chain = Gst.parse_bin_from_description(
        f"queue ! {DECODERS[kind]} ! fakesink name=sink sync=false async=false signal-handoffs=true", True
    )
    chain.get_by_name("sink").connect("handoff", lambda *_: report(kind))
    rtc.get_parent().add(chain)
    chain.sync_state_with_parent()
    pad.link(chain.sinkpads[0])


def main(url: str) -> None:
    Gst.init(None)
    pipeline, rtc = Gst.Pipeline(), Gst.parse_launch("webrtcbin bundle-policy=max-bundle")
    pipeline.add(rtc)
    rtc.connect("pad-added", decode)
    rtc.connect("notify::connection-state", lambda *_: report(rtc.props.connection_state.value_nick))
    pipeline.set_state(Gst.State.PLAYING)
    for kind, caps in CAPS.items():
        wanted = Gst.Caps.from_string(f"application/x-rtp,media={kind},{caps}")
        transceiver = rtc.emit("add-transceiver", GstWebRTC.WebRTCRTPTransceiverDirection.RECVONLY, wanted)
        transceiver.set_property("do-nack", kind == "video")

    promise = Gst.Promise.new()
    rtc.emit("create-offer", None, promise)
    promise.wait()
    reply = promise.get_reply()
    offer = reply.get_value("offer")
    rtc.emit("set-local-description", offer, None)
    request = urllib.request.Request(url, offer.sdp.as_text().encode(), {"Content-Type": "application/sdp"})
    with urllib.request.urlopen(request, timeout=10) as response:
        _, answer = GstSdp.SDPMessage.new_from_text(response.read().decode())
    report("answered")
    rtc.emit("set-remote-description", GstWebRTC.WebRTCSessionDescription.new(GstWebRTC.WebRTCSDPType.ANSWER, answer), None)
    GLib.MainLoop().run()


if __name__ == "__main__":
    main(*sys.argv[1:])
