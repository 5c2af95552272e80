# A restarted origin did not know the keys of earlier posts

Ids: feed-4 of 872eb005

State: fixed

Found by: a model tester of the clients and connectors

**How it showed.** After a rolling restart of the origins, a repeated post was delivered again, and became the latest.

**Cause.** Origins gave each other only the messages of the last 5 s, and compared only their latest.

**Fix.** They also compare how many they keep, and copy the whole log.

**Cost.** Up to 128 messages for each stream go to an origin that starts.

**Test.** `TestAnOriginThatStartsLearnsTheKeysOfEarlierPosts`.
