# A picture counted as disposable though leaving it out damaged the next ones

State: fixed

Found by: a model tester, who read the proof and then tried it with ffmpeg's decoder. No release had the fault

**How it showed.** An x264 stream with three references and a few B-frames was rewritten so that every picture takes a `frame_num`, and its SPS allows gaps. ffmpeg, which is also Chromium's decoder, played it with no wrong picture.
Without its seven non-reference pictures, 98 of the other 113 were wrong. No stock encoder here numbers its pictures so.

**Cause.** ffmpeg looks for a gap from the last picture, whether or not that was a reference. So it sees one only where such a picture is left out, and the reference that it invents shifts the real ones.
The proof asked only that three references had counted up in a row. That keeps out an encoder that alternates the two kinds, but not one whose non-reference pictures are rare.

**Fix.** The picture after the last non-reference one must have repeated that one's number. A stream's first such picture is therefore never disposable.

**Test.** `TestNothingIsDisposableIfRarePicturesTakeANumber` fails without the fix. The recutter with which the other tests begin now has one non-reference picture in its history; their checks are the same.
