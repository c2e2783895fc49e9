/* One key of one range, two writers who offer it to a gatherer, and anyone else who writes or deletes it.
   Calls may be lost or late, a writer may give up at any step, and the leader may forget.
   Each -D below leaves out one rule, and must break an assertion. See README.md. */

#define WAVES 2
#define NONE 255
#define OTHER 3
#define has(set, who) ((set) >> (who) & 1)

/* The range. Stored values are 0 for none, a writer's number plus one, or OTHER. */
byte index, stored, writtenAt, deletedAt, forgotten;
/* Its receipts: a bit for each writer, whose earlier tickets have all been turned back. */
byte receipted, recalled;
bool dropped;

/* The gatherer. A wave is open, and then sent, and its call may arrive at any time after that. */
byte known, tickets, lastTicket, waves, seen[WAVES], holds[WAVES] = NONE, arrived[WAVES];
bool open[WAVES], clash[WAVES], sent[WAVES], saved[WAVES], turned[WAVES];

/* Each writer. call means that its points are on their way, dated is what the gatherer knew at its ticket, and joined is its wave. */
byte dated[2], joined[2] = NONE;
bool call[2], early[2], ended[2];

/* What the promises need. spent: it has had its effect. passed: something that began after its end has had one.
   refused: it was told that nothing is saved. */
bool spent[2], passed[2], follows[2], refused[2];

inline save(who) {
	assert(!refused[who] && !spent[who] && (stored == who + 1 || !passed[who]));
	index++; writtenAt = index; stored = who + 1; spent[who] = true;
	passed[1 - who] = passed[1 - who] || follows[who]
}

#define allowed(who, since) (since >= forgotten && since >= deletedAt && (since >= writtenAt || stored == who + 1))

#ifdef NO_FORGETTING_CHECK
#define lost false
#else
#define lost dropped
#endif

#ifdef NO_FENCE
#define fenced(n) false
#else
#define fenced(n) (lost || (arrived[n] & recalled) != 0)
#endif

#ifdef ONE_RECEIPT
#define receipt(who) (receipted != 0)
#else
#define receipt(who) has(receipted, who)
#endif

active [2] proctype writer() {
	byte me = _pid, own;
	atomic { /* it may have a spare ticket */
		if
		:: tickets < 3 -> tickets++; dated[me] = known; lastTicket = me; early[me] = true
		:: skip
		fi
	}
	atomic { follows[me] = ended[1 - me]; if :: early[me] -> goto offer :: else fi }
ask:
	atomic {
		if
		:: tickets < 3 -> tickets++; dated[me] = known; lastTicket = me; joined[me] = NONE; early[me] = false
		:: goto over
		fi
	}
offer:
	if
	:: call[me] = true
	:: skip /* the call is lost */
	fi;
	if
	:: joined[me] != NONE && saved[joined[me]] -> goto acknowledged
	:: joined[me] != NONE && turned[joined[me]] -> goto ask
	:: skip /* it hears nothing, and recalls its ticket */
	:: goto over
	fi;
	atomic {
		if
		:: receipt(me) -> goto acknowledged
		:: !receipt(me) && lost -> goto over /* the one way in which a sender that is still there has no outcome */
		:: else -> recalled = recalled | 1 << me
		fi
	}
alone:
	own = index;
	atomic {
		if
		:: allowed(me, own) -> save(me); goto acknowledged
		:: !allowed(me, own) -> own = 0; goto alone
		:: assert(!spent[me]); refused[me] = true; goto over
		fi
	}
acknowledged:
	assert(spent[me]);
over:
	atomic { ended[me] = true; own = 0 }
}

inline arrive(who) {
	call[who] = false;
	if
	:: waves > 0 && open[waves - 1] ->
		w = waves - 1;
#ifdef LAST_WINS
		holds[w] = who;
#else
		holds[w] = lastTicket;
#endif
#ifndef SPARE_GIVES_WAY
		clash[w] = early[1 - holds[w]];
#endif
#ifndef FIRST_TICKET
		seen[w] = (dated[who] < seen[w] -> dated[who] : seen[w])
#endif
	:: waves < WAVES -> w = waves; waves++; open[w] = true; holds[w] = who; seen[w] = dated[who]
	:: else -> w = NONE
	fi;
	if
	:: w != NONE -> arrived[w] = arrived[w] | 1 << who; joined[who] = w
	:: else
	fi;
	w = 0; dated[who] = 0
}

#define savable(n) (allowed(holds[n], seen[n]) && !fenced(n) && !clash[n])

inline advance(n) {
	if
	:: open[n] ->
		open[n] = false; sent[n] = holds[n] != NONE
#ifdef SEEN_AT_CLOSE
		; seen[n] = known
#endif
	:: sent[n] && savable(n) ->
		if /* the value that gives way has its effect just before */
		:: arrived[n] == 3 -> w = 1 - holds[n]; save(w); w = 0
		:: else
		fi;
		sent[n] = false; save(holds[n]); receipted = receipted | arrived[n]; saved[n] = true; seen[n] = 0; holds[n] = NONE
	:: sent[n] && !savable(n) ->
#ifdef RESENDS_UNASKED
		seen[n] = index
#else
		sent[n] = false; turned[n] = true; clash[n] = false; seen[n] = 0; holds[n] = NONE
#endif
	fi
}

active proctype rest() {
	byte w, others;
end:
	do
	:: atomic { call[0] -> arrive(0) }
	:: atomic { call[1] -> arrive(1) }
	:: atomic { advance(0) }
	:: atomic { advance(1) }
	:: atomic { tickets < 3 || open[0] || open[1] -> known = index }
	:: forgotten = writtenAt
	:: atomic { !dropped -> receipted = 0; recalled = 0; dropped = true }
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
