#!/usr/bin/python3
"""Publish over WHIP with GStreamer's webrtcbin, which does no signalling of its own.

Usage: WHIP_TOKEN=... webrtcbin.py URL [vp8|h264]

Replace the two test sources with real ones. Ctrl-C ends the stream.
"""
import os
import signal
import sys
import urllib.parse
import urllib.request

import gi

gi.require_version("Gst", "1.0")
gi.require_version("GstSdp", "1.0")
gi.require_version("GstWebRTC", "1.0")
from gi.repository import GLib, Gst, GstSdp, GstWebRTC  # noqa: E402

ENCODERS = {
    "vp8": "vp8enc deadline=1 cpu-used=8 target-bitrate=1500000 keyframe-max-dist={period}"
    " ! rtpvp8pay picture-id-mode=15-bit"
    " ! application/x-rtp,media=video,encoding-name=VP8,clock-rate=90000,payload=96",
    "h264": "openh264enc bitrate=1500000 gop-size={period} ! h264parse ! rtph264pay"
    " ! application/x-rtp,media=video,encoding-name=H264,clock-rate=90000,payload=96",
}

PIPELINE = """
    webrtcbin name=webrtc bundle-policy=max-bundle
    videotestsrc is-live=true horizontal-speed=4
      ! video/x-raw,format=I420,width=640,height=360,framerate=30/1 ! {video} ! webrtc.
    audiotestsrc is-live=true ! audio/x-raw,rate=48000,channels=2 ! opusenc ! rtpopuspay
      ! application/x-rtp,media=audio,encoding-name=OPUS,clock-rate=48000,payload=111 ! webrtc.
"""


def request(method, url, sdp=None):
    headers = {"Authorization": "Bearer " + os.environ["WHIP_TOKEN"], "Content-Type": "application/sdp"}
    return urllib.request.urlopen(urllib.request.Request(url, sdp, headers, method=method), timeout=10)


def call(webrtc, action, argument):
    """Run one of webrtcbin's asynchronous actions to its end, and return its promise."""
    promise = Gst.Promise.new()
    webrtc.emit(action, argument, promise)
    promise.wait()
    return promise


def negotiate(webrtc, url):
    """Exchange descriptions and return the session's URL. The server needs none of our candidates."""
    for index in range(2):
        transceiver = webrtc.emit("get-transceiver", index)
        transceiver.props.direction = GstWebRTC.WebRTCRTPTransceiverDirection.SENDONLY
        transceiver.props.do_nack = index == 0  # without it, lost video is never sent again
    promise = call(webrtc, "create-offer", None)
    reply = promise.get_reply()  # the offer lives only as long as this and the promise
    offer = reply.get_value("offer")
    call(webrtc, "set-local-description", offer)
    with request("POST", url, offer.sdp.as_text().encode()) as response:
        _, sdp = GstSdp.SDPMessage.new_from_text(response.read().decode())
        session = urllib.parse.urljoin(url, response.headers["Location"])
    call(webrtc, "set-remote-description", GstWebRTC.WebRTCSessionDescription.new(GstWebRTC.WebRTCSDPType.ANSWER, sdp))
    return session


def main(url, codec="vp8"):
    Gst.init(None)
    video = ENCODERS[codec].format(period=int(os.environ.get("KEYFRAME_FRAMES", 60)))
    pipeline = Gst.parse_launch(PIPELINE.format(video=video))
    webrtc = pipeline.get_by_name("webrtc")
    ice = webrtc.get_property("ice-agent")
    ice.get_property("agent").set_property("upnp", False)  # the server is reachable, so no port needs mapping
    if urllib.parse.urlsplit(url).hostname == "127.0.0.1":
        ice.emit("add-local-ip-address", "127.0.0.1")  # libnice leaves loopback out unless told

    ready = GLib.MainLoop()
    webrtc.connect("on-negotiation-needed", lambda _: GLib.idle_add(ready.quit))
    pipeline.set_state(Gst.State.PLAYING)
    ready.run()
    session = negotiate(webrtc, url)

    running = GLib.MainLoop()
    for number in (signal.SIGINT, signal.SIGTERM):
        GLib.unix_signal_add(GLib.PRIORITY_DEFAULT, number, running.quit)
    running.run()
    request("DELETE", session).close()
    pipeline.set_state(Gst.State.NULL)


if __name__ == "__main__":
    main(*sys.argv[1:])
