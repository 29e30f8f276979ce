#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>
#include <vector>
#include <fcntl.h>
#include <sys/mman.h>
using namespace std;
enum { None, Map, Grant, Take, Wake, Post, Req, Last, Sent, Read, Write, Written, Ack, End, Seg, SegEnd, AckRead, Map2, Send, Wait, Waited, GwRecv, GwReply, Feed, Reply, Busy };
struct E { long t; unsigned char type, flag; unsigned short id; int v; };
struct S { vector<float> v; void operator()(double x) { v.push_back(x); }
  double mean(double cap = 1e9) { double s = 0; for (double x : v) s += min(x, cap); return v.empty() ? 0 : s / v.size(); }
  string str(int level) { if (v.empty()) return "-"; sort(v.begin(), v.end()); char b[99]; auto q = [&](double p) { return v[v.size() * p]; };
    if (level == 0) sprintf(b, mean() < 10 ? "%.1f" : "%.0f", mean()); else if (level == 1) sprintf(b, q(.5) < 50 ? "%.1f/%.1f" : "%.0f/%.0f", mean(), q(.5)); else sprintf(b, "%.0f/%.0f/%.0f/%.0f", mean(), q(.5), q(.9), q(.99)); return b; } };
int main(int, char** a) {
  long pl = atol(a[4]) * 1000000; int phases = atoi(a[2]), detail = atoi(a[3]); E* d = (E*)mmap(0, 1 << 30, PROT_READ, MAP_SHARED, open(a[1], O_RDONLY), 0);
  vector<E> ev; for (long i = 4096; i < min(d->t + 4096, 1L << 26); ++i) if (d[i].type) ev.push_back(d[i]);
  stable_sort(ev.begin(), ev.end(), [](auto& x, auto& y) { return x.t < y.t; });
  vector<long> lasts; for (auto& e : ev) if (e.type == Last) lasts.push_back(e.t);
  long t0 = lasts[lasts.size() * .05], t1 = lasts[lasts.size() * .95];
  bool timeline = phases < 0; phases = abs(phases); if (timeline) t0 = lasts[0], t1 = lasts.back(); vector<int> total(65536), top; for (auto& e : ev) if (e.type == Req && e.flag < 2) ++total[e.id]; { auto c = total; sort(c.rbegin(), c.rend()); for (int i = 0; i < 65536; ++i) total[i] = total[i] >= c[5]; } string stalls; long lastcrit = 0;
  vector<map<string, S>> all(phases); vector<int> task(65536), kind(65536), count(65536);
  struct T { long g = 0, k = 0, w = 0, p = 0; int prio = 0, moved = 0, core = 0, blocked = 0; long ack = 0, gw = 0; int why = 0, early = 0, prev = 0; long rep = 0; }; struct G { long send = 0, recv = 0, reply = 0; int pass = 0, async = 0, state = 0; }; vector<G> gs(65536); vector<E> busy[3]; vector<long> replies(65536); T lastT; long lastReq = 0; int lastKind = 0; vector<int> prevcrit(256); vector<int> stask(65536), wascrit(65536); vector<T> ts(65536);
  long last = 0, sent = 0, rd = 0, wr = 0, wn = 0, ack = 0, ackr = 0, end = 0, w0[3] = {}, bgend[2] = {}; int moves = 0, crit = 0, bg[2] = {}; long bytes[4] = {}; int slow = 0, sbi = 2; long rds[3] = {}, wrs[3] = {};
  for (auto& e : ev) {
    if (e.type == Map) { task[e.id] = e.v; kind[e.id] = e.flag; }
    if (e.type == Map2) stask[e.id] = e.v;
    if (e.t < t0 || e.t > t1) continue;
    static map<string, S> junk; auto& m = timeline ? all[(e.t - t0) * phases / (t1 - t0 + 1)] : phases > 1 && e.t % pl < (pl > 5e8 ? 250000000 : 60000000) ? junk : all[e.t / pl % phases];
    auto us = [](long x) { return x / 1e3; };
    switch (e.type) {
      case Grant: ts[e.id] = {e.t}; ts[e.id].prio = e.flag ? e.flag : e.v; break;
      case Take: { static int on[256]; T& o = ts[on[e.v & 255]]; if (o.k > o.p && o.core == e.v) o.blocked = 1; ts[e.id].prev = o.p && e.t - o.p > 25000 ? 0 : wascrit[on[e.v & 255]] ? 1 : o.prio == 0 ? 2 : 3; on[e.v & 255] = e.id; ts[e.id].core = e.v; } ts[e.id].k = e.t; ts[e.id].moved = e.flag; moves += e.flag; break;
      case Reply: ts[task[e.id]].rep = e.t; ts[task[e.id]].early = e.v; replies[task[e.id]] = e.t; break;
      case Busy: busy[e.id].push_back(e); break;
      case Send: gs[e.id] = {e.t}; break;
      case GwRecv: gs[stask[e.id]].recv = e.t; gs[stask[e.id]].pass = e.v; break;
      case GwReply: { G& g = gs[stask[e.id]]; g.reply = e.t; g.async = e.flag; g.state = e.v; if (g.recv > g.send && g.send) { m["gq"](us(g.recv - g.send)); m["gpass"](us(g.pass)); m[e.flag ? "gAsync" : e.v ? "gState" : "gs"](us(e.t - g.recv)); m["%async"](100 * e.flag); } break; }
      case Waited: { T& t = ts[e.id]; G& g = gs[e.id]; t.gw += e.v; if (e.v > 15000) { long b = e.t - e.v, rep = g.reply ? g.reply : e.t, q = g.recv - max(b, g.send), s = rep - max(b, g.recv), w = e.t - rep; t.why = (e.flag ? 4 : 0) + (q > s && q > w ? 1 : s > w ? (g.async ? 2 : 3) : 4);
          if (wascrit[e.id] && e.flag && g.recv) m["sq"](us(q)), m["ss"](us(s)), m["sw"](us(w)); } if (wascrit[e.id]) m["%serial"](100 * e.flag); break; }
      case Wake: ts[task[e.id]].w = e.t; ts[task[e.id]].ack = ackr; break;
      case Post: ts[task[e.id]].p = e.t; break;
      case Req: { if (e.flag == 2) { bytes[3] += e.v; break; } T& t = ts[task[e.id]]; ++count[e.id]; m["size"](e.v); crit += e.flag; wascrit[task[e.id]] = e.flag; if (total[e.id]) m["top"](1);
        if (!t.g || !t.k || t.w < t.k || t.p < t.w) break; string c = e.flag ? "c" : "n"; auto cap = [&](long x) { return min(us(x), e.flag ? 500. : 5000.); };
        if (e.flag && e.t - t.ack > 200000) { long q = t.w - t.ack, r = t.p - t.w, k = e.t - t.p; m[q > r && q > k ? "Lqueue" : k > r ? "Lpick" : string(kind[e.id] ? "Llive" : "Lsim") + (t.gw * 2 > r ? to_string(t.why) : t.blocked ? "B" : "")](us(max({q, r, k}))); }
        if (e.flag) lastT = t, lastT.rep = replies[task[e.id]], lastReq = e.t, lastKind = kind[e.id], m["%early"](100 * (t.g < t.ack));
        m[c + "queue"](cap(t.k - t.g)); m[c + "wake"](cap(t.w - t.k)); m[c + "pick"](cap(e.t - t.p));
        m[c + (kind[e.id] ? "live" : "sim") + (t.moved ? "M" : "")](min(us(t.p - t.w), 500.)); if (e.flag) m["cback"](cap(e.t - ackr)), m["cstart"](cap(t.w - ackr)), m["cgrant"](cap(t.g - ackr)), m["cmoved"](100 * t.moved); break; }
      case Last: if (!e.v && lastReq > last && lastT.ack > last) { T& t = lastT; long a0 = t.ack, rep = max(t.rep, a0), k = max(rep, t.k), w = max(k, t.w); m["Zrep"](us(rep - a0)); m["Zq"](us(k - rep)); m["Zw"](us(w - k)); m["Zrun"](us(t.p - w)); m["Zpick"](us(lastReq - t.p)); m["Zend"](us(e.t - lastReq)); m["Zmoved"](100 * t.moved); m["Zlive"](100 * lastKind); for (int i = 0; i < 4; ++i) m["Zprev" + to_string(i)](100 * (t.prev == i)); }
        if (e.id >= 30) { if (lastcrit && e.t - lastcrit > 4e7) stalls += " " + to_string((lastcrit - lasts[0]) / 100000000) + ":" + to_string((e.t - lastcrit) / 1000000); lastcrit = e.t; } if (last && e.t - last < 1e9) m["round"](us(e.t - last)); if (end > last && e.t - end < 1e9) m["hold"](us(e.t - end)); m["rec"](e.id); m["miss"](e.v * 100); m["tmo"](e.v ? 100 : 0); m["moves"](moves); m["crit"](crit); moves = crit = 0;
        m["logKB"](bytes[0] / 1e3); m["sbKB"](bytes[1] / 1e3); m["segKB"](bytes[2] / 1e3); m["bgKB"](bytes[3] / 1e3); fill(bytes, bytes + 4, 0); last = e.t; break;
      case Sent: sbi = e.id; m["sb"](e.id); sent = e.t; break;
      case Read: rds[e.id] = e.t; break;
      case Write: bytes[e.id != sbi ? 0 : 1] += e.v; if (e.flag || e.id != sbi) wrs[e.id] = e.t; else ++bg[0]; break;
      case Written: if (e.id != sbi) wn = e.t, slow = e.id; else bg[0] = max(bg[0] - 1, 0), bgend[0] = e.t; break;
      case Seg: if (!e.flag) m["segw"](e.v / 1e3); bytes[2] += e.v; if (e.flag) bgend[1] = e.t + 300000; else ++bg[1]; break;
      case SegEnd: bg[1] = max(bg[1] - 1, 0); bgend[1] = e.t; break;
      case Ack: if (e.id == slow) ack = e.t; break;
      case AckRead: if (e.id == slow) ackr = e.t; break;
      case End: { end = e.t; if (end - last > 1e9) break; long p = last; auto hop = [&](const char* n, long t) { t = clamp(t, p, end); double x = us(t - p); m[n](x); p = t; return x; };
        { double tot[10] = {}, in[10] = {}; for (auto& b : busy[slow]) tot[b.flag] += us(b.v), in[b.flag] += us(max(0L, min(b.t, wrs[slow]) - max(b.t - b.v, sent))); for (double* v : {tot, in}) v[5] = max(0., v[5] - v[6] - v[8] - v[9]); for (int i = 0; i < 10; ++i) m["T" + to_string(i)](tot[i]), m["I" + to_string(i)](in[i]); for (auto& b : busy) b.clear(); }
        m["flight"](us(end - last)); m["dev"](us(clamp(ackr, last, end) - last)); hop("send", sent); hop("read", rds[slow]); hop("prep", wrs[slow]); double x = hop("disk", wn); hop("ack", ack); hop("ackr", ackr); hop("commit", end);
        int k = bg[1] || bgend[1] > wrs[slow] ? 2 : bg[0] || bgend[0] > wrs[slow] ? 1 : 0; m[k == 2 ? "dSeg" : k ? "dLog" : "dFree"](x); m["%seg"](100 * (k == 2)); m["%log"](100 * (k == 1)); m["slow"](slow); break; }
    }
  }
  printf(" stalls%s rounds/step %.2f\n", stalls.substr(0, 200).c_str(), lasts.size() * (timeline ? 1 : .9) / *max_element(count.begin(), count.end()));
  for (auto& m : all) {
    auto out = [&](int level, initializer_list<const char*> names) { for (auto n : names) printf(" %s%s", n, m[n].str(level).c_str()); };
    double rps = m["round"].v.size() * 6. / (m["top"].v.size() + 1); printf(" > step%.0f fix%.0f rps%.2f dev%s", m["round"].mean() * rps, (m["round"].mean(1e9) - m["disk"].mean() + 330) * rps, rps, m["dev"].str(1).c_str()); out(1, {"round", "hold"}); out(0, {"rec", "crit", "tmo", "send", "read", "prep", "disk", "ack", "ackr", "commit"}); out(1, {"cback"});
    for (auto n : {"Lqueue", "Lpick", "Llive1"}) printf(" %s:%.0f%%", n, 100. * m[n].v.size() / m["round"].v.size());
    if (detail == 1 || (detail && (&m - &all[0]) == detail - 2)) { printf("\n  "); out(1, {"Zrep", "Zq", "Zw", "Zrun", "Zpick", "Zend"}); out(0, {"Zmoved", "Zlive", "Zprev0", "Zprev1", "Zprev2", "Zprev3", "%early"}); out(2, {"read", "prep", "dFree", "dSeg", "cqueue", "gq", "gs"}); out(0, {"cmoved", "%log", "%seg"}); for (string c : {"T", "I"}) { printf(" %s", c.c_str()); for (int i = 0; i < 10; ++i) printf(" %.0f", m[c + to_string(i)].mean()); } }
    puts("");
  }
}
