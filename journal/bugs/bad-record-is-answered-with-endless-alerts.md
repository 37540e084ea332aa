# A bad record was answered with endless alerts

**Found by** a model-run review of the new record layer against RFC 8446, before any release had it.

**How it showed.** One read brought a server some sound frames and then a record that did not authenticate. If the answers that waited had paused its
reading, it spun, sent an alert at every turn, and did not close. In a program, another thread could also seal data after the alert. No nonce was used twice.

**Cause.** A stream delivers what arrived before a failure, and only then closes. OpenSSL's layer had dropped the queued frames once the session failed,
which let reading go on. The new one sent an alert in place of each slice, and kept the queue.

**Fix.** The alert takes the sealer with it, and a sender without one drops its frames.

**Test.** `BadPeerTest.OneAlertIsAllThatFollowsAnAlteredRecordThoughAnswersAreOwed`.
