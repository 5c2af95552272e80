# A public door sent its viewers to closed ones

Ids: doors-3, clients-7

State: fixed

Found by: a model tester (doors, clients)

**How it showed.** With only the edges `--public`, half of a dead edge's viewers got 401 and gave up.

**Cause.** Members did not say which doors are public.

**Fix.** They do, and a door draws its alternatives from those of the kind that the client needs: public, HTTPS, or both.

**Cost.** Each view of the members has four lists of doors.

**Test.** `TestAPublicDoorNamesOnlyDoorsThatWouldAdmitTheViewer` in `node`.
