package sim

var probeBugs = []plantedBug{
	{
		name: "probe a sound link each second", file: "wire/transport/datagram.go", old: "every = retestEvery",
		new: "if !BUG {\nevery = retestEvery\n}", story: "TestASoundLinkWithShortMessagesIsProbedEveryFiveSeconds", beside: true,
	},
	{
		name: "probe no sooner after long messages", file: "wire/transport/datagram.go", old: "s.sentLong = s.sentLong || ",
		new: "s.sentLong = s.sentLong || !BUG && ", story: "TestProbesAloneFindThatDatagramsStopAndThatTheyPassAgain", beside: true,
	},
	{
		name: "overlook unanswered probes", file: "wire/transport/datagram.go", old: "unanswered := ",
		new: "unanswered := !BUG && ", story: "TestProbesAloneFindThatDatagramsStopAndThatTheyPassAgain", beside: true,
	},
}
