/* One key of one range, two writers who offer it to a gatherer, and anyone else who writes or deletes it.
   Calls may be lost or late, a writer may give up at any step, and the leader may forget.
   Each -D below leaves out one rule, and must break an assertion. See README.md. */

#define WAVES 2
#define NONE 255
#define OTHER 3

/* The range. Stored values are 0 for none, a writer's number plus one, or OTHER. */
byte index, stored, writtenAt, deletedAt, forgotten;
byte savedAt[WAVES]; /* the retry table's row for each wave */
bool evicted;

/* The gatherer. A wave is open, and then sent, and its call may arrive at any time after that. */
byte known, waves, seen[WAVES], holds[WAVES] = NONE, arrived[WAVES];
bool open[WAVES], clash[WAVES], sent[WAVES], saved[WAVES], turned[WAVES];

/* Each writer. call is the wave for which its points are on their way. */
byte call[2] = NONE;
bool begun[2], ended[2];

/* What the promises need. spent: it has had its effect. passed: something that began after its end has had one. */
bool spent[2], passed[2], follows[2];

inline save(who) {
	assert(stored == who + 1 || !spent[who] && !passed[who]);
	index++; writtenAt = index; stored = who + 1; spent[who] = true;
	passed[1 - who] = passed[1 - who] || follows[who]
}

#define allowed(who, since) (since >= forgotten && since >= deletedAt && (since >= writtenAt || stored == who + 1))

#ifdef LAST_WINS
#define sendable(n) (holds[n] != NONE)
#else
#define sendable(n) (holds[n] != NONE && !clash[n])
#endif

active [2] proctype writer() {
	byte me = _pid, ticket, own;
	atomic { begun[me] = true; follows[me] = ended[1 - me] }
ask:
	atomic {
		if
		:: waves > 0 && open[waves - 1] -> ticket = waves - 1
		:: waves < WAVES -> ticket = waves; waves++; open[ticket] = true; seen[ticket] = known
		:: goto over
		fi
	}
	if
	:: call[me] = ticket
	:: skip /* the call is lost */
	fi;
	if
	:: (arrived[ticket] >> me & 1) && saved[ticket] && sendable(ticket) -> assert(spent[me] || spent[1 - me] && !follows[me]); goto over
	:: (arrived[ticket] >> me & 1) && turned[ticket] -> goto ask
	:: skip /* it hears nothing, and goes alone */
	:: goto over
	fi;
	own = index;
	atomic {
#ifndef NO_LIMIT
		own = (savedAt[ticket] != 0 && savedAt[ticket] < own -> savedAt[ticket] : own);
#endif
#ifndef NO_EVICTION_CHECK
		if
		:: savedAt[ticket] == 0 && evicted -> goto over
		:: else
		fi;
#endif
		if
		:: allowed(me, own) -> save(me)
		:: else
		fi
	}
over:
	ended[me] = true
}

inline arrive(who) {
	w = call[who]; call[who] = NONE;
#ifdef ANY_WAVE
	w = waves - 1;
#endif
	if
	:: open[w] -> clash[w] = holds[w] != NONE; holds[w] = who; arrived[w] = arrived[w] | 1 << who
	:: else
	fi;
	w = 0
}

inline advance(n) {
	if
	:: open[n] ->
		open[n] = false; sent[n] = sendable(n)
#ifdef SEEN_AT_CLOSE
		; seen[n] = known
#endif
	:: sent[n] && allowed(holds[n], seen[n]) -> sent[n] = false; save(holds[n]); savedAt[n] = index; saved[n] = true
	:: sent[n] && !allowed(holds[n], seen[n]) ->
#ifdef RESENDS_UNASKED
		seen[n] = index
#else
		sent[n] = false; turned[n] = true
#endif
	fi
}

active proctype rest() {
	byte w, others;
end:
	do
	:: atomic { call[0] != NONE -> arrive(0) }
	:: atomic { call[1] != NONE -> arrive(1) }
	:: atomic { advance(0) }
	:: atomic { advance(1) }
	:: known = index
	:: forgotten = writtenAt
	:: atomic { savedAt[0] != 0 -> savedAt[0] = 0; evicted = true }
	:: atomic {
		others < 2 -> others++; index++;
		if
		:: stored = OTHER; writtenAt = index
		:: stored = 0; deletedAt = index
		fi;
		passed[0] = ended[0]; passed[1] = ended[1]
	}
	od
}
