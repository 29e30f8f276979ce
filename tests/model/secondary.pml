/* One record that a secondary instance proposes: saving it early, writer takeover and replica recovery.
 *
 * Writer 1 has taken over an empty stream and appends record 0. It gives grant 1 to the secondary beside replica 1, and
 * may replace it by grant 2 beside replica 2. Each secondary proposes record 0, with the writer's bytes or with others.
 * The record is saved once two replicas have it, or replica 0 has it and another an equal proposal. Writer 2 takes over at any time.
 * A saved record must be in the greatest log of every two serving replicas, as a record or as its proposal.
 *
 * Changes are flushed at once and writer 2 reads two replicas in one step, because journal.pml checks those delays. One
 * replica can restart, also with an empty disk. Each -D option that test_secondary_model.py lists removes one rule. */

/* The possible logs, in the order of their positions. */
#define EMPTY 1
#define PROPOSAL_1 2  /* No record, and the proposal under grant 1. */
#define PROPOSAL_2 3
#define RECORD 4      /* Writer 1's record. */
#define STRIPPED 5    /* Epoch 2, without what writer 2 adopted. Only a planted bug produces it. */
#define ADOPTED 6     /* Epoch 2, with the record or proposal of `adopted_log`. */

#define is_proposal(log) (log == PROPOSAL_1 || log == PROPOSAL_2)
#define has_value(log) (log == RECORD || (log == PROPOSAL_1 && is_equal[0]) || (log == PROPOSAL_2 && is_equal[1]))
#define keeps_value(log) (has_value(log) || (log == ADOPTED && has_value(adopted_log)))
#define max(left, right) (left > right -> left : right)
#define next(index) ((index + 1) % 3)
#define previous(index) ((index + 2) % 3)

#ifdef PREFER_PROPOSAL
#define get_greater(left, right) (is_proposal(left) && right == RECORD -> left : max(left, right))
#else
#define get_greater(left, right) max(left, right)
#endif

typedef Replica {
  unsigned log : 3 = EMPTY;
  unsigned fence : 2 = 1;
  bool incarnation;
  bool next_incarnation;  /* The latest that it knows of each peer. */
  bool previous_incarnation;
  bool has_next_report;
  bool has_previous_report;
  bool is_serving = true
}

typedef Reply {
  unsigned log : 3;  /* 0 if there is no reply. */
  bool incarnation;
  bool next_incarnation;
  bool previous_incarnation
}

Replica replicas[3];
Reply flush_replies[3];  /* To writer 1. */
bool is_equal[2];        /* Whether each grant's proposal has the writer's bytes. */
bool is_proposed[2];
byte grant = 1;
byte adopted_log;
bool has_restarted;
bool is_saved;
bool is_committed;       /* Two replicas have the record itself. */

#define is_quorum(replies, index) \
  (replies[index].log && replies[next(index)].log && \
   replies[index].incarnation == replies[next(index)].previous_incarnation && \
   replies[index].next_incarnation == replies[next(index)].incarnation)

#ifdef ACCEPT_REVOKED_GRANT
#define is_granted(log) true
#else
#define is_granted(log) (log == EMPTY + grant)
#endif

#ifdef ACCEPT_OTHER_PROPOSAL
#define confirms_record(log) (log == RECORD || is_granted(log))
#else
#define confirms_record(log) (log == RECORD || (is_granted(log) && has_value(log)))
#endif

#ifdef GRANT_BEFORE_COMMIT
#define can_grant true
#else
#define can_grant (!is_saved || is_committed)
#endif

#ifdef RECOVER_WITHOUT_PROPOSAL
#define get_copied_log(log) (is_proposal(log) -> EMPTY : log)
#elif defined(COPY_EPOCH_WITHOUT_PROPOSAL)
#define get_copied_log(log) (log == ADOPTED && is_proposal(adopted_log) -> STRIPPED : log)
#else
#define get_copied_log(log) log
#endif

#define self replicas[_pid]
#define successor replicas[next(_pid)]
#define predecessor replicas[previous(_pid)]
#define has_vote(replica) (replica.is_serving && replica.fence == 1 && replica.log == RECORD)
#define own_flush flush_replies[_pid].log
#define next_flush flush_replies[next(_pid)].log

inline send_reply(reply) {
  reply.log = self.log;
  reply.incarnation = self.incarnation;
  reply.next_incarnation = self.next_incarnation;
  reply.previous_incarnation = self.previous_incarnation
}

/* Only reduces the number of states. */
inline discard_reply(reply) {
  reply.log = 0;
  reply.incarnation = 0;
  reply.next_incarnation = 0;
  reply.previous_incarnation = 0
}
inline discard_replies() {
  discard_reply(flush_replies[0]);
  discard_reply(flush_replies[1]);
  discard_reply(flush_replies[2])
}

inline copy_state(peer) {
  self.log = max(self.log, get_copied_log(peer.log));
  self.fence = max(self.fence, peer.fence)
}

inline propose_record(has_writer_bytes) {
  is_proposed[_pid - 1] = true;
  is_equal[_pid - 1] = has_writer_bytes;
  self.log = EMPTY + _pid
}

/* A grant ends with its connection, so a replica that has restarted accepts no second proposal under it. */
#define can_propose \
  (_pid > 0 && _pid <= grant && !is_proposed[_pid - 1] && self.is_serving && self.fence == 1 && self.log < EMPTY + _pid)

/* Also takes the writers' steps for the quorum of this replica and its successor. */
active [3] proctype run_replica() {
end:
  do
  /* The secondaries. */
  :: d_step { can_propose -> propose_record(true) }
  :: d_step { can_propose -> propose_record(false) }

  /* Writer 1. */
  :: d_step { grant == 1 && can_grant -> grant = 2 }
  :: d_step { self.is_serving && self.fence == 1 && self.log < RECORD -> self.log = RECORD }
  :: d_step { has_vote(self) && has_vote(successor) -> is_saved = true; is_committed = true; discard_replies() }
  :: d_step {
       !is_saved && self.is_serving && self.fence == 1 && self.log == (_pid == 0 -> RECORD : EMPTY + _pid) ->
       send_reply(flush_replies[_pid])
     }
  :: d_step {
       _pid != 1 && is_quorum(flush_replies, _pid) && confirms_record(own_flush) && confirms_record(next_flush) ->
       is_saved = true;
       discard_replies()
     }

  /* Writer 2. */
  :: d_step { self.is_serving && self.fence == 1 -> self.fence = 2 }
  :: d_step {
       !adopted_log && self.is_serving && self.fence == 2 && successor.is_serving && successor.fence == 2 ->
       adopted_log = get_greater(self.log, successor.log);
#ifdef ADOPT_WITHOUT_PROPOSAL
       adopted_log = (is_proposal(adopted_log) -> EMPTY : adopted_log)
#endif
     }
  /* The request carries a proposal, but no record. */
  :: d_step {
       self.is_serving && self.fence == 2 && adopted_log && (adopted_log != RECORD || self.log >= RECORD) ->
       self.log = ADOPTED
     }

  /* Transfers and recovery. */
  :: d_step {
       copy_state(successor);
       successor.previous_incarnation = self.incarnation;
       self.next_incarnation = successor.incarnation;
       self.has_next_report = !self.is_serving
     }
  :: d_step {
       copy_state(predecessor);
       predecessor.next_incarnation = self.incarnation;
       self.previous_incarnation = predecessor.incarnation;
       self.has_previous_report = !self.is_serving
     }
  :: d_step {
       self.has_next_report && self.has_previous_report ->
       self.is_serving = true;
       self.has_next_report = false;
       self.has_previous_report = false
     }

  :: atomic {
       !has_restarted ->
       has_restarted = true;
       if
       :: self.log = EMPTY; self.fence = 1
       :: self.log < STRIPPED -> self.fence = 1
       :: skip
       fi;
       self.incarnation = 1;
       self.is_serving = false
     }

  :: d_step {
       is_saved ->
       assert(!adopted_log || has_value(adopted_log));
       assert(!self.is_serving || !successor.is_serving || keeps_value(max(self.log, successor.log)))
     }
  od
}
