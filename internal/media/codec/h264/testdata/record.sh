#!/bin/sh
# Makes the recordings with B slices, interlacing and other pixel formats. It needs ffmpeg with libx264.
cd "$(dirname "$0")" || exit
record() { # NAME PIXEL_FORMAT X264_PARAMETERS
	for coder in cavlc cabac; do
		ffmpeg -v error -y -f lavfi -i testsrc2=s=96x96:r=6 -vf tinterlace=4,noise=alls=4:allf=t -frames 6 -pix_fmt "$2" -c:v libx264 -threads 1 -coder $coder \
			-x264-params "slices=2:partitions=all:b-adapt=0:scenecut=0:crf=30:$3" -bsf:v filter_units=remove_types=6 "$coder-$1.h264"
	done
}
record b yuv420p ref=3
record interlaced yuv420p interlaced=1
record 422 yuv422p10le interlaced=1
record 444 yuv444p ref=2
record gray gray ref=2
