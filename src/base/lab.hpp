// A laboratory that switches between variants within a run. It is racy, and must never ship.
//
// LAB="name:knob=1,knob=2 name:..." lists the variants. One is drawn for each slot of 8 ms.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <sstream>
#include <string>
#include <vector>

#include "base/clock.hpp"

namespace farheap::lab {

// A knob is a letter.
struct Variant {
  int operator[](char knob) const { return knobs[knob - 'A']; }
  std::array<int, 58> knobs{};
  std::string name;
};
inline const std::vector<Variant> variants = [] {
  std::vector<Variant> all;
  std::istringstream words(std::getenv("LAB") != nullptr ? std::getenv("LAB") : "-");
  for (std::string word; words >> word;) {
    Variant& variant = all.emplace_back();
    variant.name = word;
    for (const char* at = word.c_str(); *at >= 'A' && *at <= 'z';) {
      char* end = nullptr;
      variant.knobs[*at - 'A'] = static_cast<int>(std::strtol(at + 1, &end, 10));
      at = end;
    }
  }
  return all;
}();

inline std::int64_t ns(Instant time) { return time.time_since_epoch().count(); }
inline constexpr int kSlotBits = 23;
// Each block of slots has every variant once.
inline std::size_t variant_of(std::int64_t slot) {
  const std::size_t n = variants.size();
  std::array<std::uint8_t, 32> order{};
  std::uint64_t x = static_cast<std::uint64_t>(slot) / n;
  for (std::size_t i = 0; i < n; ++i) {
    x = (x + 1) * 0x9E3779B97F4A7C15;
    x = (x ^ x >> 31) * 0xBF58476D1CE4E5B9;
    const std::size_t other = (x >> 33) % (i + 1);
    order[i] = order[other];
    order[other] = static_cast<std::uint8_t>(i);
  }
  return order[static_cast<std::size_t>(slot) % n];
}
enum Count { kTurns, kRequests, kCarried, kUpkeepNs, kTakenBack, kPutOff, kShared, kExtra, kVisits, kQueries, kWeight, kTurnSquares, kTrip, kBusy, kGather, kCounts };
struct alignas(64) Counts {
  std::int64_t of[32][kCounts], by_second[64][kCounts], by_flush[3][kCounts];
};
inline Counts counts[8];
struct Own {
  std::array<int, 58> knobs;
  std::int64_t slot, collected_at, now;
  std::size_t variant, second, flush;
  std::int64_t stopped_at, sent_at, stalled_in;
  int thread;
  unsigned second_server, own_class, share;
};
inline constinit thread_local Own own{};
inline std::int64_t origin;
inline int knob(char letter) { return own.knobs[letter - 'A']; }
inline void count(Count what, std::int64_t n = 1) { counts[own.thread].of[own.variant][what] += n; counts[own.thread].by_second[own.second][what] += n; counts[own.thread].by_flush[own.flush][what] += n; }
// One thread stops for `S` us, 1 ms into each slot.
inline void stall() {
  if (knob('S') == 0 || own.slot % 7 != own.thread || own.stalled_in == own.slot || (own.now & ((1 << kSlotBits) - 1)) < 1'000'000) return;
  own.stalled_in = own.slot;
  while (ns(Clock::now()) < own.now + (knob('S') * 1000)) {
  }
}
inline void follow(Instant now) {
  if (ns(now) - own.now > 40'000) own.stopped_at = ns(now);
  own.now = ns(now);
  if (own.now >> kSlotBits == own.slot) return;
  own.slot = own.now >> kSlotBits;
  own.variant = variant_of(own.slot);
  own.second = own.now < origin ? 63 : static_cast<std::size_t>((own.now - origin) / 1'000'000'000 % 64);
  own.flush = static_cast<std::size_t>((own.now - origin) / 100'000'000 % 10);
  own.flush = own.flush >= 8 ? 0 : own.flush >= 2 && own.flush < 6 ? 1 : 2;
  own.knobs = variants[own.variant].knobs;
}

// Steps of over 35 us, and late queries.
struct Step { std::int64_t from, to; int stage; };
struct alignas(64) Log { std::vector<Step> steps, late; std::int64_t since, time[10], fold[125][2]; int stage; };
inline Log logs[8];
inline const bool marks = std::getenv("LAB_MARK") != nullptr;
inline void mark(int stage) {
  if (!marks) return;
  Log& log = logs[own.thread];
  const std::int64_t now = ns(Clock::now());
  if (now - log.since > 35'000 && log.steps.size() < log.steps.capacity()) log.steps.push_back({log.since, now, log.stage});
  if (now - log.since < 1'000'000) log.time[log.stage] += now - log.since;
  log.since = now;
  log.stage = stage;
}
inline void report_marks(double seconds, double queries) {
  if (!marks) return;
  const auto overlap = [](int thread, std::int64_t from, std::int64_t to) {
    const auto& steps = logs[thread].steps;
    const Step* best = nullptr;
    for (auto at = std::ranges::lower_bound(steps, from, {}, &Step::to); at != steps.end() && at->from < to; ++at)
      if (best == nullptr || at->to - at->from > best->to - best->from) best = &*at;
    return best;
  };
  const auto is_common = [&](const Step& step) {
    int n = 0;
    for (int t = 0; t < 7; ++t) n += overlap(t, step.from, step.to) != nullptr;
    return n >= 4;
  };
  const auto size_of = [](const Step& s) { const auto d = s.to - s.from; return (d > 55'000) + (d > 80'000) + (d > 120'000) + (d > 250'000); };
  double kinds[3][5] = {}, stages[10] = {}, times[10] = {}, by_thread[7] = {}, blame[3][5] = {}, none = 0, late = 0, all_time = 0;
  const auto kind_of = [&](const Step& s) { return is_common(s) ? 0 : s.stage == 6 ? 2 : 1; };
  for (int t = 0; t < 7; ++t) {
    for (int i = 0; i < 10; ++i) times[i] += static_cast<double>(logs[t].time[i]), all_time += static_cast<double>(logs[t].time[i]);
    for (const Step& s : logs[t].steps) {
      const int kind = kind_of(s);
      ++kinds[kind][size_of(s)];
      if (kind != 0) ++stages[s.stage], ++by_thread[t];
    }
    for (const Step& q : logs[t].late) {
      const Step* worst = nullptr;
      for (int k = 0; k < 7; ++k) {
        const Step* s = overlap(k, q.from - 100'000, q.to);
        if (s != nullptr && (worst == nullptr || s->to - s->from > worst->to - worst->from)) worst = s;
      }
      ++late;
      ++(worst == nullptr ? none : blame[kind_of(*worst)][size_of(*worst)]);
    }
  }
  std::fprintf(stderr, "LAB steps");
  for (auto& kind : kinds) { for (double n : kind) std::fprintf(stderr, " %.0f", n / seconds / 7); std::fprintf(stderr, ";"); }
  std::fprintf(stderr, " stage");
  for (double n : stages) std::fprintf(stderr, " %.0f", n / seconds / 7);
  std::fprintf(stderr, " thread");
  for (double n : by_thread) std::fprintf(stderr, " %.0f", n / seconds);
  std::fprintf(stderr, " time");
  for (double n : times) std::fprintf(stderr, " %.0f", 100 * n / all_time);
  std::fprintf(stderr, "\nLAB late %.2f%% none %.0f", 100 * late / queries, 100 * none / late);
  for (auto& kind : blame) { std::fprintf(stderr, ";"); for (double n : kind) std::fprintf(stderr, " %.0f", 100 * n / late); }
  std::fprintf(stderr, "\nLAB fold");
  for (int i = 0; i < 125; ++i) {
    double sum = 0, n = 0;
    for (auto& log : logs) sum += static_cast<double>(log.fold[i][0]), n += static_cast<double>(log.fold[i][1]);
    if (i < 30 || i % 3 == 0) std::fprintf(stderr, " %.0f", sum / n / 1000);
  }
  std::fprintf(stderr, "\n");
}

inline constexpr int kBuckets = 48;  // Of 8 us.
using Histogram = std::array<std::uint16_t, kBuckets>;
inline std::vector<Histogram> slots[8];
inline std::int64_t first_slot;
inline void begin(Instant start, Duration length) {
  for (Log& log : logs) {
    if (!marks) break;
    log = {};
    log.steps.resize(20'000), log.steps.clear(), log.late.resize(40'000), log.late.clear();
  }
  origin = ns(start);
  first_slot = (ns(start) >> kSlotBits) + 1;
  for (auto& each : slots) each.assign(static_cast<std::size_t>(std::max<std::int64_t>((length.count() >> kSlotBits) - 2, 0)), {});
}
inline void record(Instant due, Instant now) {
  const auto slot = static_cast<std::size_t>((ns(due) >> kSlotBits) - first_slot);
  if (slot >= slots[own.thread].size() || (ns(due) & ((1 << kSlotBits) - 1)) < (1 << (kSlotBits - 4))) return;
  if (marks) {
    Log& log = logs[own.thread];
    if (now - due > std::chrono::microseconds(180) && log.late.size() < log.late.capacity()) log.late.push_back({ns(due), ns(now), 0});
    auto& bin = log.fold[(ns(due) + 200'000) % 4'000'000 / 32'000];
    bin[0] += std::min<std::int64_t>((now - due).count(), 300'000), ++bin[1];
  }
  ++slots[own.thread][slot][std::min<std::int64_t>((now - due).count() / 8000, kBuckets - 1)];
}
using Sum = std::array<double, kBuckets>;
inline double size_of(const Sum& h) { double n = 0; for (double each : h) n += each; return n; }
inline double quantile(const Sum& h, double q) {
  double left = size_of(h) * q;
  for (int i = 0; i < kBuckets; left -= h[i++]) if (h[i] >= left && h[i] > 0) return 8 * (i + (left / h[i]));
  return 0.0;
}
inline void add_slot(Sum& sum, std::size_t slot) { for (auto& each : slots) for (int i = 0; i < kBuckets; ++i) sum[i] += each[slot][i]; }
// A block in which a tenth of any slot's queries took over 376 us is spoiled, and left out.
inline void report(double rate) {
  if (std::getenv("LAB") == nullptr || slots[0].size() < 160) return;
  const double length = static_cast<double>(slots[0].size() << kSlotBits) / 1e9;
  const std::size_t n = variants.size();
  std::vector<Sum> sums(n);
  std::vector<std::vector<std::array<double, 2>>> marks_of(n);
  double spoiled = 0, blocks = 0;
  for (std::size_t first = n - (static_cast<std::size_t>(first_slot) % n); first + n <= slots[0].size(); first += n) {
    std::vector<Sum> block(n);
    bool bad = false;
    for (std::size_t slot = first; slot < first + n; ++slot) {
      Sum& one = block[variant_of(first_slot + static_cast<std::int64_t>(slot))];
      add_slot(one, slot);
      bad |= size_of(one) == 0 || (rate != 0 && one.back() * (std::getenv("LAB_STALLS") != nullptr ? 1 : 10) > size_of(one));
    }
    ++blocks;
    spoiled += bad;
    for (std::size_t v = 0; v < n && !bad; ++v) {
      double mean = 0, tail = 0;
      for (int i = 0; i < kBuckets; ++i) {
        sums[v][i] += block[v][i];
        mean += block[v][i] * std::min((8.0 * i) + 4, 200.0);
        tail += block[v][i] * std::clamp((8.0 * i) + 4 - 130, 0.0, 60.0);
      }
      const double size = size_of(block[v]);
      marks_of[v].push_back(rate == 0 ? std::array{100 * std::log(size), 0.0} : std::array{mean / size, 100 * std::log(0.2 + (tail / size))});
    }
  }
  std::fprintf(stderr, "LAB @%.0f spoiled %.0f of %.0f\n", rate / 1e6, spoiled, blocks);
  if (rate != 0) report_marks(length + 0.5, length * rate / 16 * 15 / 16);
  for (std::size_t v = 0; v < n && !marks_of[0].empty(); ++v) {
    const double seconds = length / static_cast<double>(n), used = static_cast<double>(marks_of[0].size());
    const auto total = [&](Count what) { double sum = 0; for (auto& c : counts) sum += static_cast<double>(c.of[v][what]); return sum / seconds; };
    std::fprintf(stderr, "LAB %s", variants[v].name.c_str());
    for (int which = 0; which < (rate == 0 ? 1 : 2); ++which) {
      double sum = 0, squares = 0;
      for (std::size_t b = 0; b < marks_of[0].size(); ++b) {
        const double d = marks_of[v][b][which] - marks_of[0][b][which];
        sum += d, squares += d * d;
      }
      std::fprintf(stderr, " %+.1f", sum / used);
      if (v == 1) std::fprintf(stderr, "~%.1f", std::sqrt(((squares / used) - (sum * sum / used / used)) / used));
    }
    if (rate != 0) std::fprintf(stderr, " %.0f %.0f %.0f", quantile(sums[v], 0.5), quantile(sums[v], 0.9), quantile(sums[v], 0.99));
    std::fprintf(stderr, " p%.0f t%.0f r%.0f u%.1f b%.0f\n", total(kPutOff) / 1e5, total(kTurns) / 7e3, total(kRequests) / 1e3, total(kUpkeepNs) / 7e7, total(kTakenBack) / 1e3);
  }
  if (std::getenv("LAB_SECONDS") == nullptr) return;
  const auto show = [&](const auto& get, double seconds) {
    std::fprintf(stderr, " %.0f,%.0f,w%.0f,T%.0f,g%.0f,t%.0f,s%.0f,u%.0f", get(kVisits) * 100 / rate / seconds, get(kQueries) * 1600 / rate / seconds, get(kWeight) / get(kTurns),
                 get(kTurnSquares) / seconds / 1e6, get(kGather) / get(kRequests) / 1e3, get(kTrip) / get(kRequests) / 1e3, get(kBusy) / get(kRequests), get(kUpkeepNs) / seconds / 1e7);
  };
  for (const std::size_t second : {0, 5}) {
    std::fprintf(stderr, "LAB keepers");
    for (int t = 0; t < 7; ++t) show([&](Count what) { return static_cast<double>(counts[t].by_second[second][what]); }, 1);
    std::fprintf(stderr, "\n");
  }
  std::fprintf(stderr, "LAB calm, flush");
  for (const int f : {0, 1}) show([&](Count what) { double all = 0; for (auto& c : counts) all += static_cast<double>(c.by_flush[f][what]); return all / 7; }, length * 0.2 * (1 + f));
  std::fprintf(stderr, "\nLAB p50/p99/upkeep/misses");
  for (std::size_t second = 0; second < std::min<std::size_t>(static_cast<std::size_t>(length + 0.5), 12); ++second) {
    Sum sum{};
    for (std::size_t slot = (second * 1'000'000'000) >> kSlotBits; slot < std::min(slots[0].size(), ((second + 1) * 1'000'000'000) >> kSlotBits); ++slot) add_slot(sum, slot);
    const auto total = [&](Count what) { double all = 0; for (auto& c : counts) all += static_cast<double>(c.by_second[second][what]); return all; };
    std::fprintf(stderr, " %.0f/%.0f/%.1f/%.1f", quantile(sum, 0.5), quantile(sum, 0.99), total(kUpkeepNs) / 7e7, total(kExtra) * 100 / rate);
  }
  std::fprintf(stderr, "\nLAB tenths");
  for (std::size_t tenth = 0; tenth < 10; ++tenth) {
    Sum sum{};
    for (std::size_t slot = 0; slot < slots[0].size(); ++slot) if ((slot << kSlotBits) / 100'000'000 % 10 == tenth) add_slot(sum, slot);
    std::fprintf(stderr, " %.0f/%.0f", quantile(sum, 0.5), quantile(sum, 0.99));
  }
  std::fprintf(stderr, "\n");
}
inline void clear_counts() { for (auto& c : counts) c = {}; }

}  // namespace farheap::lab
