# Some admin acts were logged as base64

**Found by** a model reading the nodes' logs of a fault run. No release had it.

**How it showed.** Some deletes were logged with `detail="{\"type\":70,\"data\":\"3gAQpE5v..."`, so a search of the log for their meters found nothing.

**Cause.** A request with a field of version 5 is wrapped in a MessagePack extension, which the log printed as bytes. An `init` can have such a field too.

**Fix.** The log looks inside the wrapping. It leaves out those fields themselves. Nothing else prints a request in this way, and the fix costs nothing.

**Test.** `TestAnActWithALaterVersionsFieldIsLoggedAsText`, which failed without the fix.
