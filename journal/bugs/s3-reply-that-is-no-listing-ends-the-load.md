# An empty reply ended an S3 listing

**Shown by** the case `s3-reply-that-is-no-listing-ends-the-load`: 10 of 25 objects were loaded, with exit code 0.

**Cause.** The SDK makes a page of any reply with the status 200, and its paginator stops at a page without a token. [An earlier fix](s3-listing-that-is-cut-short-loads.md) refused only a page that said that it was truncated.

**Fix.** A page must say whether it is truncated. A token that comes twice is refused too, since the paginator would follow it for ever.

**Test.** `PassedOverFilesTest.testReplyThatIsNoNextPageIsRefused` tries an empty body, a proxy's page, an error, a cut document and a repeated token.

**Cost.** The page is not asked for again. The load fails before it has stored anything.
