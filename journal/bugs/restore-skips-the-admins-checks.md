# A restore did what an admin is refused, and gave the rules of writes late

**Found by** models testing the operator's tools, reviewing the design, and following up leads.

**How it showed.** A restore took a cluster past 100 attributes, after which every listing and load failed. It brought channels with a tag that the cluster ignores, whose corrections then missed them.
While it verified, live readings were stored under a tag that the backup ignores, and a bucket that the backup refuses was adopted.

**Cause.** Only loads and declarations made those checks. Of the rules that writes go by, only the ids came first.

**Fix.** A restore makes both checks before it writes. They follow its claim, since only that keeps loads and declarations from changing the answer; a refusal withdraws the claim.
It gives the ids, the ignored tags and the buckets together, and holds all writes until the nodes follow. That takes five seconds if it gave tags, if the cluster had adopted a bucket, or if an earlier run ended just then.

**Cost.** Those five seconds of 503. The buckets and tags stay if the restore then fails. If the cluster ignores a tag that the backup did not, the command reads the restored files once itself.

**Test.** `TestARestoreIsRefusedWhatAnAdminWouldBe`, `TestWritesGoByTheBackupsTagsAndBucketsWhileItIsVerified`.
