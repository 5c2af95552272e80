# A bucket's URL with one slash records to a local folder

State: fixed
Found by: a model tester, on recordings in object storage

## How it showed

With `--record s3:/recordings/2030`, which is what joining the URL as a path gives, a packager started and recorded to a folder named `s3:`. Nothing reached the bucket, and nothing warned.

## The cause

Only a scheme with two slashes counted as a URL.

## The fix

Such a value is refused, and the error shows the right form. A folder of that name can be given as `./s3:`.

## The test

`TestAURLIsNoDirectory` in `internal/packager/recording`.
