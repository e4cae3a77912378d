# A certificate in UTF-16 was passed over

**Found by** a tester, which is a model, as a lead.

**How it showed.** Such a file "holds no PEM certificate", which does not name the cause. The test then showed worse: one that was appended to a sound bundle vanished with no word.

**Cause.** Its BEGIN line has a zero after each letter, so it counted as text between blocks.

**Fix.** `pki.Blocks` takes that line for a damaged block, and says to save the file as UTF-8. `cert renew` finds blocks in its own way, and still gives the old message.

**Test.** `TestACertificateInUTF16IsRefusedAsSuch`.
