#!/usr/bin/python3
"""Publish over WHIP with GStreamer's webrtcbin, in one layer.

Usage: WHIP_TOKEN=... webrtcbin.py URL [vp8|h264|h265]

Replace the two test sources with real ones. Ctrl-C ends the stream.
"""
import os
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "examples" / "gstreamer"))
from whip import Gst, publish  # noqa: E402

ENCODERS = {
    "vp8": "vp8enc deadline=1 cpu-used=8 target-bitrate=1500000 keyframe-max-dist={period}"
    " ! rtpvp8pay picture-id-mode=15-bit"
    " ! application/x-rtp,media=video,encoding-name=VP8,clock-rate=90000,payload=96",
    "h264": "openh264enc bitrate=1500000 gop-size={period} ! h264parse ! rtph264pay"
    " ! application/x-rtp,media=video,encoding-name=H264,clock-rate=90000,payload=96",
    "h265": "x265enc tune=zerolatency speed-preset=ultrafast bitrate=1000 key-int-max={period} option-string=pools=1"
    " ! h265parse ! rtph265pay config-interval=-1"
    " ! application/x-rtp,media=video,encoding-name=H265,clock-rate=90000,payload=96",
}

PIPELINE = """
    webrtcbin name=whip0 bundle-policy=max-bundle
    videotestsrc is-live=true horizontal-speed=4
      ! video/x-raw,format=I420,width=640,height=360,framerate=30/1 ! {video} ! whip0.
    audiotestsrc is-live=true ! audio/x-raw,rate=48000,channels=2 ! opusenc ! rtpopuspay
      ! application/x-rtp,media=audio,encoding-name=OPUS,clock-rate=48000,payload=111 ! whip0.
"""


def main(url, codec="vp8"):
    video = ENCODERS[codec].format(period=int(os.environ.get("KEYFRAME_FRAMES", 60)))
    return publish(Gst.parse_launch(PIPELINE.format(video=video)), url)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
