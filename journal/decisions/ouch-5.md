# OUCH 5.0 through the same venue

**Problem.** Nasdaq's current order entry is OUCH 5.0. `lomond serve` closed the connection at its first Enter Order, and a desk's capture of it could not be imported.

**Decision.** A version is only a codec (`protocol/ouch_codec.h`) between wire bytes and `OrderMessage` and `Report`. The venue, the journal's orders and reports, and the audit do not know it.

| Subject | Options | Choice |
|---|---|---|
| `UserRefNum` | Use it as the venue's token; or treat it as a text token | Text. The ledger requires consecutive tokens, and the gateway already numbers, indexes and releases text tokens. Only the rule that numbers increase is new |
| `ClOrdID` | Keep it in memory; or journal it | Journal it, in an entry of its own. A restarted gateway rebuilds the sequenced messages from the stream, and they must not change |
| Account Query | Send it through the venue as an order; or answer it in the gateway | In the gateway, with a journal entry. It is sequenced but no report, so the session now counts reports and messages separately |
| A market order | A flag; or an extreme limit | The price `0x7FFFFFFF` is above every limit for a buy. A sell rests with the price 0, so the matcher's comparisons need no change |

**Checks.** Wireshark 4.0.17 decodes only OUCH 4.x. The layouts were therefore checked with the Open Markets Initiative's Lua dissector for OUCH 5.0, and with the four order messages in its public captures (`omi-data-packets`:
Enter, Cancel, Accepted and Canceled). Neither is in the repository. The tests use a separate Python codec.

That dissector has `UserRefIdx` only in Account Query, and not the tags 24 to 26. Their use in other messages, and the optional appendage of Cancel, Modify, Canceled and Rejected, are unconfirmed by an independent source.

**Not built.** Mass Cancel, Disable and Enable Order Entry, reserve, pegged and routed orders, and a day order that joins the opening cross by its cross type.
