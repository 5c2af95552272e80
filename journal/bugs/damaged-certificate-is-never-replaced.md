# A door never replaces a damaged certificate

State: fixed
Found by: a model tester, on `--acme` against Pebble

## How it showed

With an emptied certificate file in its state directory, a door started, failed every handshake, and ordered nothing. Its log was silent, and `status` said only that it had no certificate "yet". The key and the certificate are separate files, so a crash during a renewal could leave an unusable pair too.

## The cause

The library orders a certificate only if a file is missing. It tells any other failure to load to its own logger, and gives up.

## The fix

The door deletes a stored certificate that it cannot load, so a new one is ordered.

## The test

`TestADamagedCertificateIsReplaced` in `internal/control/acme`.
