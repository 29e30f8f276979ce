/* One stream on three replicas: commit, writer takeover and replica recovery.
 *
 * Writer 1 has taken over an empty stream and appends record 0. Writer 2 takes over at any time. If it adopts an empty
 * log, it can write another record 0. So writer 1 must never commit its record in a run in which writer 2 establishes
 * an empty log, and a commit must be in the greatest log of every two serving replicas.
 *
 * A request can take effect at any time, and more than once. A writer keeps each reply until the same replica replies
 * again, because it may never notice a closed connection. Replicas restart in two ways: one alone, or all three
 * together. Either way one disk can return to any earlier content, which includes the empty disk.
 *
 * Each -D option that test_journal_model.py lists removes one rule of the protocol. */

#ifndef RESTART_LIMIT
#define RESTART_LIMIT 1
#endif

/* The possible logs, in the order of their positions. */
#define EMPTY 1            /* Epoch 1, no record. */
#define RECORD 2           /* Epoch 1, record 0. */
#define ADOPTED 3          /* Epoch 2, with the content that `adopted_log` gives. */
#define get_epoch(log) (log == ADOPTED -> 2 : 1)
#define has_record(log) (log == RECORD || (log == ADOPTED && adopted_log == RECORD))
#define max(left, right) (left > right -> left : right)
#define next(index) ((index + 1) % 3)
#define previous(index) ((index + 2) % 3)

typedef Replica {
  unsigned log : 2 = EMPTY;
  unsigned fence : 2 = 1;
  unsigned flushed_log : 2 = EMPTY;
  unsigned flushed_fence : 2 = 1;
  unsigned incarnation : 2;
  unsigned next_incarnation : 2;      /* The latest that it knows of each peer. */
  unsigned previous_incarnation : 2;
  bool has_next_report;
  bool has_previous_report;
  bool is_serving = true
}

typedef Reply {
  unsigned log : 2;  /* 0 if there is no reply. */
  unsigned incarnation : 2;
  unsigned next_incarnation : 2;
  unsigned previous_incarnation : 2
}

Replica replicas[3];
Reply flush_replies[3];  /* To writer 1. */
Reply fence_replies[3];  /* To writer 2. */
byte adopted_log;
byte restart_count;
bool is_record_committed;

#ifdef IGNORE_INCARNATIONS
#define have_equal_views(first, second) true
#else
#define have_equal_views(first, second) \
  (first.incarnation == second.previous_incarnation && first.next_incarnation == second.incarnation)
#endif

#define is_quorum(replies, index) \
  (replies[index].log && replies[next(index)].log && have_equal_views(replies[index], replies[next(index)]))

#ifdef COMMIT_ON_ONE_ACKNOWLEDGEMENT
#define can_commit(index) flush_replies[index].log
#else
#define can_commit(index) is_quorum(flush_replies, index)
#endif

#define self replicas[_pid]
#define successor replicas[next(_pid)]
#define predecessor replicas[previous(_pid)]
#define is_flushed (self.flushed_log == self.log && self.flushed_fence == self.fence)

#ifdef ACKNOWLEDGE_BEFORE_FLUSH
#define can_reply self.is_serving
#else
#define can_reply (self.is_serving && is_flushed)
#endif

#if defined(VOTE_BEFORE_RECOVERY)
#define is_recovered true
#elif defined(RECOVER_FROM_ONE_PEER)
#define is_recovered (self.has_next_report || self.has_previous_report)
#else
#define is_recovered (self.has_next_report && self.has_previous_report)
#endif

#ifdef VOTE_AFTER_HIGHER_FENCE
#define has_vote_for_record (self.log == RECORD)
#else
#define has_vote_for_record (self.log == RECORD && self.fence == 1)
#endif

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
#define discard_replies(replies) discard_reply(replies[0]); discard_reply(replies[1]); discard_reply(replies[2])

inline copy_state(peer) {
  self.log = max(self.log, peer.log);
  self.fence = max(self.fence, peer.fence)
}

inline restart_replica(replica) {
  replica.log = replica.flushed_log;
  replica.fence = replica.flushed_fence;
  replica.incarnation++;
  replica.next_incarnation = 0;
  replica.previous_incarnation = 0;
  replica.has_next_report = false;
  replica.has_previous_report = false;
  replica.is_serving = false
}

/* Also takes the writers' steps for the quorum of this replica and its successor. */
active [3] proctype run_replica() {
end:
  do
  :: d_step { !is_flushed -> self.flushed_log = self.log; self.flushed_fence = self.fence }

  /* Writer 1. */
  :: d_step { self.is_serving && self.fence == 1 && self.log == EMPTY -> self.log = RECORD }
  :: d_step { !is_record_committed && can_reply && has_vote_for_record -> send_reply(flush_replies[_pid]) }
  :: d_step { can_commit(_pid) -> is_record_committed = true; discard_replies(flush_replies) }

  /* Writer 2. */
  :: d_step { self.is_serving && self.fence == 1 -> self.fence = 2 }
  :: d_step { !adopted_log && can_reply && self.fence == 2 -> send_reply(fence_replies[_pid]) }
  :: d_step {
       is_quorum(fence_replies, _pid) ->
       adopted_log = max(fence_replies[_pid].log, fence_replies[next(_pid)].log);
       discard_replies(fence_replies)
     }
  :: d_step { self.is_serving && self.fence == 2 && adopted_log && self.log >= adopted_log -> self.log = ADOPTED }

  /* Transfers and recovery. A replica that is itself recovering answers too. */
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
       !self.is_serving && is_recovered && is_flushed ->
       self.is_serving = true;
       self.has_next_report = false;
       self.has_previous_report = false
     }

  :: atomic {
       restart_count < RESTART_LIMIT ->
       restart_count++;
       /* Only one replica at a time has lost flushed data. */
       if
       :: successor.is_serving && predecessor.is_serving ->
          if
          :: self.flushed_log = EMPTY
          :: self.flushed_log == ADOPTED -> self.flushed_log = RECORD
          :: skip
          fi;
          if
          :: self.flushed_fence = get_epoch(self.flushed_log)
          :: skip
          fi
       :: else
       fi;
       restart_replica(self);
       if
       :: restart_replica(successor); restart_replica(predecessor)
       :: skip
       fi
     }

  :: d_step {
       is_record_committed ->
       assert(adopted_log != EMPTY);
       assert(!self.is_serving || !successor.is_serving || has_record(max(self.log, successor.log)))
     }
  od
}
