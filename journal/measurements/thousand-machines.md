# 1,000 machines as processes

**The question for a quiet machine:** which parts of start-up are serial at 1,000 machines, and do connections and control traffic per machine stay constant with relays?
