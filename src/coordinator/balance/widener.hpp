// Spreads a heap that is growing fast over more servers, before those that it has are full.
//
// A server goes on taking a shard's writes until the shard's move has ended. So moves that begin
// when it is crowded lose the race with a bulk load, and the writer waits. These begin when it is
// expected to be crowded by the time that they would end. See journal/width.md.
#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "coordinator/placement/placement.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

class Widener {
 public:
  explicit Widener(Pool& pool) : pool_(pool) {}

  void tick();

 private:
  /// Of one heap's average shard, with its credit.
  struct Trend {
    double bytes = 0;
    /// Between the last two looks, and between the two before.
    double bytes_per_s = 0;
    double earlier_bytes_per_s = 0;
  };
  /// At present, and by the time that moves which began now would end.
  struct Bytes {
    void add(const Bytes& other, double times) {
      now += times * other.now;
      expected += times * other.expected;
    }

    double now = 0;
    double expected = 0;
  };
  struct Surge {
    Heap* heap;
    Bytes shard;
  };

  std::vector<Surge> find_surges(Duration since_last_look);
  void forecast(const std::vector<Surge>& surges);
  void widen(const Surge& surge, Placer& placer);
  /// The share of its capacity that the server is expected to use.
  double outlook(const Server& server, double more_bytes = 0) const;
  bool is_much_emptier(const Server& target, const Server& source) const;

  Pool& pool_;
  Instant looked_at_;
  std::unordered_map<HeapId, Trend> trends_;
  /// From the last forecast: the bytes on each server that takes shards, and their mean outlook.
  std::map<ServerId, Bytes> forecast_;
  double expected_mean_ = 0;
};

}  // namespace farheap::coordinator
