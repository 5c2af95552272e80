# In a long group, a newcomer got `not-live`, or a session without a picture

Ids: tree-11, record-11, media-12, field-6, media-11, field-7

State: fixed

Found by: a model tester (tree, record, media, field)

**How it showed.** The sender ignores requests. An edge that restarted 14 s into a group was ready, and said `not-live` until the next keyframe. Past 2,048 frames of a group, a
newcomer got 201 and no picture.

**Cause.** Parents and edges both let a long group go, counting on a request to bring another keyframe. Neither knew whether the sender takes requests. An edge took a publication without a keyframe for none.

**Fix.** Video frames say whether their sender takes requests. If it does not, a parent keeps the group for as long as its 32 MB allow, so a cold edge has a picture at once. An edge that has no keyframe
and cannot expect one refuses with `unavailable` and the cause, and the door tries other edges. It also asks for a keyframe, since the last request may only have been lost.

A session of several streams is granted if one can start. `Spillway-Keyless` names those that must wait: the Go client reports them as `unavailable`, and the player says "Waiting for the picture".

A new reason was dropped on paper: the released player gives up on one that it does not know.

**Cost.** Up to 32 MB at each origin and relay for such a stream, and as much to send to a cold child.

**What it does not cover.** A cold edge leaves a stream without a keyframe out of its list.

**Tests.** `TestANewcomerWhoCanHaveNoPictureIsToldWhy`, `TestAViewerOfSeveralStreamsIsToldWhyOneHasNoPicture`, `TestALongGroupIsKeptForColdChildrenIfTheyCannotAskForAnother`.
