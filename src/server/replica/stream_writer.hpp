// Applies an owner's `Write` frames, in runs that span sections, with reads served in between.
#pragma once

#include <vector>

#include "server/replica/holdings.hpp"
#include "server/replica/outputs.hpp"
#include "server/replica/write_run.hpp"

namespace farheap::server {

class StreamWriter {
 public:
  StreamWriter(Holdings& holdings, std::size_t worker, Outputs& outputs);

  protocol::Written apply(const Owner& owner, const protocol::Write& write);
  /// In the last frame, with those that were refused.
  std::size_t erasures() const { return erasures_; }

 private:
  /// Each section may meet a shard that has left the cache, which costs as much as several writes.
  static constexpr std::size_t kMaxStretches = 8;

  /// The part of the run that belongs to one section.
  struct Stretch {
    std::size_t section;
    std::size_t first;
  };

  protocol::DataStatus gather(const Owner& owner, const protocol::Write& write,
                              std::size_t section);
  void end_slice(const Owner& owner, const protocol::Write& write);
  void apply_run(const Owner& owner, const protocol::Write& write);

  Ledger& ledger_;
  const FillBoard& fills_;
  Lane& lane_;
  WorkerCounts& counts_;
  Outputs& outputs_;
  WriteRun run_;
  std::vector<Stretch> stretches_;
  protocol::Written written_;
  std::int64_t growth_bytes_ = 0;
  std::int64_t price_bytes_ = 0;
  std::size_t erasures_ = 0;
  std::vector<std::int64_t> freed_bytes_;  // By each section, if the owner may be told.
  Room allowed_;
};

}  // namespace farheap::server
