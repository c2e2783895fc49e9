/* The relay of scattered writes: see journal/relay.md. check-relay.sh runs it whole, and with each rule left out.

   One reading, of one meter at one time, may lie under feeders A and B. A sender offers the value OWN for it under A.
   Its adds may be lost, late or repeated, and it may give up at any step. Meanwhile others correct the reading, delete it,
   restore it and bring the meter to a feeder, any number of times, one act after another. A's range splits, changes its
   leader, and has deletes of other meters. Direct writes, payments and deletes are checked elsewhere, and are single steps here. */

#define A 0
#define B 1
#define OWN 1
#define OTHER 2
#define max(a, b) ((a) > (b) -> (a) : (b))

/* -DIDS says whether A and B are named and not joined, are joined by unique ids, or which of them is the empty feeder. */
#define apart 0
#define unique 1
#define emptyA 2
#define emptyB 3
#define ids IDS
#define joined (ids != apart)
#define unnamed(f) ((f) == A -> ids == emptyA : ids == emptyB)

/* The rest are of A's range. stores: it has the meter. shared: a write of this time leaves a debt. held: a restore has claimed it.
   B takes no adds, so its writers simply register each time. */
byte value[2];
bool listed[2], stores, yielded, shared, held;

/* All that matters of an era is whether it is later than the offer's. So the offer's is always 0, and a raise gives 1.
   When the sender takes the newest era, all are renumbered. These are the directory's fence, and the eras that are on their way. */
byte listingFence, raised[2], carried[3];
#define OPENER 0
#define DELETER 1
#define GATHERER 2

/* A's two fences. ANY is for all that puts an add out of date, and REMOVAL only for what takes points away.
   spared is its leader's: the least era that it knows this meter's adds to need. */
#define ANY 0
#define REMOVAL 1
#define CLOSED 255
byte fence[2], spared[2];
bool closed[2], closedAgain;
#define passes(kind) (!closed[kind] && fence[kind] == 0 || spared[kind] == 0)

/* untouched: A's leader knows that no write of the key lay between the start of the offer's era and a removal. traced: nor has there been any since.
   tracedB is that of B's leader, to which only a point with no feeder goes. */
bool untouched, traced, tracedB;

inline takeNewestEra() {
	untouched = true; traced = true; tracedB = unnamed(A);
	listingFence = 0; raised[OPENER] = 0; raised[DELETER] = 0; carried[0] = 0; carried[1] = 0; carried[2] = 0;
	fence[ANY] = 0; spared[ANY] = (spared[ANY] == CLOSED -> CLOSED : 0);
	fence[REMOVAL] = 0; spared[REMOVAL] = (spared[REMOVAL] == CLOSED -> CLOSED : 0)
}

/* The offer. busy: its one attempt is under way. It is loose once its sender cannot tell how often it will yet be tried. */
bool begun, offered, loose, busy;
mtype = { saved, back, differs, stale };
mtype answer;

/* current has a bit for each who goes by an index of A's log, until the key is written or the range closed beyond that. */
byte current;
#define LEADER 1
#define STRAGGLER 2
bool rival;

/* turn has a bit for each direct writer who has registered since the feeder last yielded. */
byte turn[2];
bool changes;

/* What the promises need. spent: the sender's value has been put in place. met: it has been there since the write began.
   superseded: an act that began after the write had ended is complete. */
bool spent, met, ended, acknowledged, refused, superseded;

inline close(removes) {
	closed[ANY] = true; spared[ANY] = CLOSED; closedAgain = true; current = 0;
	if
	:: removes && !ended -> closed[REMOVAL] = true; spared[REMOVAL] = CLOSED; untouched = traced
	:: else
	fi
}

inline remove(from) {
	value[from] = 0;
	if
	:: from == A -> stores = false
	:: skip /* the meter has other readings */
	fi;
#ifndef NO_FENCE
	if
	:: from == A -> close(true)
	:: else
	fi
#else
	current = 0
#endif
}

inline put(to, what) {
	assert(listed[to]); /* or a query by meter would miss it */
	if
	:: what == OWN && value[to] != OWN ->
		assert(!refused);
		assert(!superseded);
		assert(!spent)
	:: else
	fi;
	value[to] = what;
	if
	:: to == A -> stores = true; current = 0; traced = false
	:: else -> tracedB = false
	fi
}

/* write saves a value, and pays its debt. Scans, yields and deletes wait for that. */
inline write(on, v) {
	changes = v == OWN && (value[on] != OWN || joined && value[1 - on] != 0 && value[1 - on] != OWN);
	put(on, v);
	if
	:: joined && (on == B || shared) && value[1 - on] != 0 && unnamed(1 - on) -> remove(1 - on)
	:: joined && (on == B || shared) && value[1 - on] != 0 && !unnamed(1 - on) -> put(1 - on, v)
	:: else
	fi;
	spent = spent || changes; met = met || v == OWN; changes = false;
	assert(!joined || value[A] == 0 || value[B] == 0 || ids == unique && value[A] == value[B]) /* one reading has one value */
}

inline carry(at, least) {
	if
	:: at == A -> fence[ANY] = max(fence[ANY], least); spared[ANY] = max(spared[ANY], least)
	:: else
	fi
}

#define mustRegister (!stores || yielded || unnamed(A) && shared)

/* register is a direct writer's first two steps. The third needs mayWrite. */
inline register(under) {
	atomic {
		if
		:: under == B || mustRegister ->
			listed[under] = true; registered = true; familiar = listed[1 - under]; turn[under] = turn[under] | me;
#ifndef ONLY_GATHERERS_CARRY
			carried[me - 1] = (under == A -> listingFence : 0)
#endif
		:: else
		fi
	};
	atomic {
		if
		:: familiar && joined ->
			yielded = yielded || under == B; turn[1 - under] = 0
		:: else
		fi
	}
}

#define mayWrite(f) (registered -> (turn[f] & me) != 0 : !mustRegister)

/* enter is what the log entry of a direct write does besides its points. */
inline enter(into) {
	carry(into, carried[me - 1]);
	if
#ifndef TURN_LEAVES_OPEN
	:: into == A && familiar && joined -> close(false)
#endif
#ifndef NEWCOMER_LEAVES_OPEN
	:: into == A && familiar && !stores -> close(false)
#endif
	:: else
	fi;
	if
	:: into == A && familiar && joined -> yielded = false; shared = value[B] != 0
	:: else
	fi
}

inline forget() { registered = false; familiar = false; carried[me - 1] = 0; turn[A] = turn[A] & ~me; turn[B] = turn[B] & ~me }

/* A point with no feeder corrects the reading where it is. */
#define home(f) (unnamed(f) && value[1 - (f)] != 0 -> 1 - (f) : (f))

proctype sender() {
	byte me = 1, f;
	bool registered, familiar, doubt, onlyAdds;
	atomic { takeNewestEra(); offered = true; begun = true }; /* an older era would only be refused more often */
	do
	:: atomic { /* It hears nothing, or hears Again or Doubted, and may offer the points elsewhere. */
		offered && !loose -> loose = true; answer = 0;
#ifndef AGAIN_IS_UNSAVED
		doubt = true
#endif
	   }
	:: atomic { answer == saved -> assert(met); acknowledged = true; goto done }
	:: atomic { answer == stale && !doubt -> takeNewestEra(); offered = true; answer = 0 }
#ifdef RENEWS_IN_DOUBT
	:: atomic { answer == stale && doubt -> takeNewestEra(); answer = 0 }
#endif
	:: atomic { answer == back || answer == differs || answer == stale && doubt ->
#if defined(CORRECTS_IN_DOUBT)
		onlyAdds = doubt && answer != differs;
#elif defined(PLAIN_WHEN_SENT_BACK)
		onlyAdds = doubt && answer != back;
#else
		onlyAdds = doubt;
#endif
		break
	   }
	:: atomic { refused = !doubt && answer != 0 && answer != saved; goto done }
	od;
	f = home(A);
	register(f);
	atomic {
		if
		:: !mayWrite(f) || held || f != home(A) -> refused = !doubt
		:: else ->
			if
			:: onlyAdds && value[f] != 0 && value[f] != OWN /* it ends as unknown */
#ifndef OVERLOOKS_REMOVAL
			:: onlyAdds && value[f] == 0 && !passes(REMOVAL) && !untouched /* likewise, once the range is open */
#endif
#ifdef TRACES_NO_WRITE
			:: true -> enter(f); write(f, OWN); acknowledged = true
#endif
			/* A leader that cannot compare goes by its trail alone. */
			:: onlyAdds && value[f] != 0 && value[f] != OWN && (f == A -> traced : tracedB) -> enter(f); write(f, OWN); acknowledged = true
			:: else -> enter(f); write(f, OWN); acknowledged = true
			fi
		fi;
		goto done
	};
done:
	atomic { forget(); f = 0; doubt = false; onlyAdds = false; ended = true; met = true; loose = offered; answer = 0;
		closed[REMOVAL] = false; fence[REMOVAL] = 0; spared[REMOVAL] = 0; untouched = false; traced = false; tracedB = false /* only the sender asks that */
	}
}

#ifdef ADDS_OUT_OF_TURN
#define outOfTurn false
#else
#define outOfTurn (yielded || unnamed(A) && shared)
#endif

#ifdef ADDS_WITH_DEBT
#define leavesDebt false
#else
#define leavesDebt shared
#endif

#ifdef ADDS_IN_RESTORE
#define meetsRestore false
#else
#define meetsRestore held
#endif

/* A carrier takes one attempt from the gatherer's queue to the log. Any refusal may also be a deposed leader's, or a full disk's. */
proctype carrier() {
	bool vouched;
	mtype verdict;
end:
	do
	:: atomic {
		offered && (loose || !busy) -> busy = !loose;
#ifdef GATHERER_RENEWS
		takeNewestEra();
#endif
		/* The gatherer registers the meter if an earlier attempt has found that the range lacks it. */
		if
		:: skip
		:: vouched = false; carried[GATHERER] = 0 /* or it forgets that, or is another gatherer */
#ifdef SAVES_UNLISTED
		:: vouched = true
#else
		:: !stores -> listed[A] = true; carried[GATHERER] = listingFence;
#ifdef VOUCHES_FOR_FAMILIAR
			vouched = true
#else
			vouched = !listed[B]
#endif
#endif
		fi
	   };
	   atomic { /* The leader compares, off its loop. */
		current = current | LEADER;
		if
		:: !stores && !vouched -> verdict = back
#ifndef CHANGES_VALUE
		:: value[A] != 0 && value[A] != OWN -> verdict = differs
#endif
#ifdef EQUAL_IS_UNLOGGED
		:: value[A] == OWN -> verdict = saved; met = true
#endif
		:: else
		fi
	   };
	   atomic { /* It proposes. The entry is applied in that place, or never. */
#ifdef COMPARES_ONLY
		current = current | LEADER;
#endif
		if
		:: verdict != 0
		:: verdict == 0 -> verdict = back
		:: verdict == 0 && (carried[GATHERER] > 0 || !passes(ANY)) -> verdict = stale
		:: verdict == 0 && carried[GATHERER] == 0 && passes(ANY) && (current & LEADER) && !outOfTurn && !leavesDebt && !meetsRestore ->
			carry(A, carried[GATHERER]); write(A, OWN); verdict = saved;
#ifdef GIVES_WAY_TO_ADD
			rival = true
#endif
		fi;
		if
		:: !ended && offered -> answer = verdict; offered = loose
		:: else
		fi;
		busy = false; verdict = 0; current = current & ~LEADER
	   }
	od
}

/* Once the write has ended with no offer out, it can break nothing. */
#define matters (!ended || offered)
inline begin() { matters; follows = ended }

/* supersede ends an act that has replaced or removed the reading under A. */
inline supersede() {
	if
	:: follows -> assert(!spent || value[A] != OWN); superseded = true
	:: else
	fi;
	follows = false
}

proctype others() {
	byte me = 2, f;
	bool follows, registered, familiar, found[2];
end:
	do
	:: atomic { begin(); select(f : A .. B); f = home(f); rival = false }; /* A correction. */
	   register(f);
	   atomic {
		if
		:: mayWrite(f) && !held && f == home(f) ->
			enter(f);
			if
			:: write(f, OTHER)
#ifdef GIVES_WAY_TO_ADD
			:: f == A && rival /* it was turned back, and takes the add for a later write */
#endif
			fi;
			if
			:: f == A || joined -> supersede()
			:: else
			fi
		:: else
		fi;
		forget(); f = 0; follows = false
	   }

	:: atomic { matters -> select(f : A .. B) }; /* A write of the meter's next reading, or a restore of it. */
	   register(f);
	   atomic {
		if
		:: mayWrite(f) -> enter(f); stores = stores || f == A
		:: else
		fi;
		forget(); f = 0
	   }

	:: atomic { begin(); /* A delete by feeder. */
#ifdef RAISES_FIRST
		raised[DELETER] = begun
#endif
	   };
	   atomic {
		if
		:: remove(A); supersede();
#ifdef RAISES_FIRST
			fence[ANY] = max(fence[ANY], raised[DELETER]); spared[ANY] = fence[ANY]; closed[ANY] = false;
#endif
		:: remove(B); follows = false
		fi;
		raised[DELETER] = 0
	   }

	:: atomic { begin(); raised[DELETER] = begun }; /* A delete by meter. */
#if defined(LOOKS_FIRST)
	   atomic { found[A] = listed[A]; found[B] = listed[B] };
	   listingFence = raised[DELETER];
#else
#ifndef NO_DIRECTORY_FENCE
	   listingFence = raised[DELETER];
#endif
	   atomic { found[A] = listed[A]; found[B] = listed[B] };
#endif
	   atomic {
		if
		:: found[A] -> remove(A)
		:: else
		fi
	   };
	   atomic {
		if
		:: found[B] -> remove(B)
		:: else
		fi;
		supersede(); raised[DELETER] = 0; found[A] = false; found[B] = false
	   }

	/* A correction with no feeder, of a reading that B holds. If A holds it too, it is refused. */
	:: atomic { ids == apart && value[B] != 0 && value[A] == 0 -> begin(); found[A] = listed[A] };
	   atomic {
		if
		:: found[A] ->
#ifdef SHUT_OUT_LEAVES_OPEN
			current = 0
#else
			close(false)
#endif
		:: else
		fi
	   };
	   atomic { found[A] = found[A] && value[A] != 0 };
	   atomic {
		if
		:: !found[A] -> write(B, OTHER); supersede()
		:: else
		fi;
		found[A] = false; follows = false
	   }

	:: atomic { matters -> closed[ANY] = true; closed[REMOVAL] = !ended; closedAgain = true } /* A delete of another meter. */

	/* A restore. It passes over a reading that is as its backup has it, and undoes nothing by writing one that it found absent. */
	:: atomic { begin(); held = true; current = 0 };
	   atomic { found[A] = stores && value[A] == 0 && value[B] == 0 && !yielded; found[B] = ids == unique && value[B] > OWN };
	   atomic {
		if
		:: found[A] -> assert(value[A] == 0); put(A, OTHER); supersede()
		:: found[B] -> supersede()
		:: else
		fi;
		held = false; found[A] = false; found[B] = false; follows = false
	   }
	od
}

/* A's leader opens its range again. */
proctype opener() {
end:
	do
	:: atomic { closed[ANY] -> closedAgain = false; raised[OPENER] = begun };
	   atomic {
#ifdef ANY_FENCE_OPENS
		closedAgain = false;
#endif
		if
		:: !closedAgain ->
			fence[ANY] = max(fence[ANY], raised[OPENER]); closed[ANY] = false;
			spared[ANY] = (spared[ANY] == CLOSED -> fence[ANY] : spared[ANY]);
			fence[REMOVAL] = (closed[REMOVAL] -> raised[OPENER] : fence[REMOVAL]); closed[REMOVAL] = false;
			spared[REMOVAL] = (spared[REMOVAL] == CLOSED -> raised[OPENER] : spared[REMOVAL])
		:: else
		fi;
		raised[OPENER] = 0
	   }
	od
}

inline loseMemory() {
#ifdef NEW_LEADER_TRACES
	untouched = true; traced = true;
#else
	untouched = false; traced = false;
#endif
	spared[ANY] = (closed[ANY] -> CLOSED : fence[ANY]); spared[REMOVAL] = (closed[REMOVAL] -> CLOSED : fence[REMOVAL])
}

proctype events() {
end:
	do
	:: atomic { /* Another seat leads. */
		current = 0;
#ifdef NEW_LEADER_SPARES
		spared[ANY] = 0; spared[REMOVAL] = 0
#else
		loseMemory()
#endif
	   }
	:: atomic { /* The key goes to the right half of a split. */
		current = 0;
#ifdef SPLIT_OPENS
		closed[ANY] = false; closed[REMOVAL] = false;
#endif
		loseMemory()
	   }
	/* A direct write that was given up before the sender's began arrives. */
	:: atomic { current & STRAGGLER -> assert(!acknowledged); write(A, OTHER) }
	od
}

init {
	atomic {
		if
		:: skip
		:: listed[A] = true; stores = true;
			if
			:: skip
			:: value[A] = OWN; current = STRAGGLER
			:: value[A] = OTHER
			fi
		:: listed[B] = true; value[B] = OTHER
		:: listed[A] = true; stores = true; listed[B] = true; value[B] = OTHER; shared = joined
		fi;
		run sender(); run others(); run opener(); run events(); run carrier()
	}
}
