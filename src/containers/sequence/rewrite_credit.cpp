#include "containers/sequence/rewrite_credit.hpp"

#include <algorithm>
#include <utility>

#include "farheap/errors.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::containers {

RewriteCredit::RewriteCredit(runtime::Space& space, std::uint64_t bytes)
    : space_(space),
      bytes_per_shard_((bytes / space.heap().shard_count()) + 1),
      held_(space.heap().shard_count()) {}

RewriteCredit::~RewriteCredit() {
  if (!space_.heap().is_closed()) give_back();
}

void RewriteCredit::buy() {
  const std::uint64_t hashes_per_shard = UINT64_MAX / held_.size();
  for (std::size_t shard = 0; shard < held_.size(); ++shard) {
    const std::uint64_t hash = (shard * hashes_per_shard) + (hashes_per_shard / 2);
    space_.charge(hash, bytes_per_shard_ - held_[shard]);
    held_[shard] = bytes_per_shard_;
  }
}

void RewriteCredit::release(std::string_view key, std::size_t value_bytes) {
  const std::uint64_t hash = space_.hash(key);
  std::uint64_t& held = held_[space_.heap().shard_of(hash)];
  const std::uint64_t bytes = std::min(held, protocol::footprint(key.size(), value_bytes));
  held -= bytes;
  space_.refund(hash, bytes);
}

void RewriteCredit::keep_what_is_freed() {
  keeps_what_is_freed_ = true;
  std::vector<std::uint64_t> lacking;
  for (std::uint64_t& held : held_)
    lacking.push_back(bytes_per_shard_ - std::exchange(held, bytes_per_shard_));
  const runtime::Pending<> heard;
  space_.heap().session().pledge(std::move(lacking), heard.callback());
  heard.take();
}

void RewriteCredit::cover() try {
  const runtime::Pending<bool> covered;
  ++open_covers_;
  space_.heap().session().cover(/*may_wait=*/true, covered.callback());
  covered.take();
} catch (const PoolFull&) {
  give_back();  // A part of a loan is of no use, and others may need it.
  throw;
}

void RewriteCredit::give_back() {
  client::HeapSession& session = space_.heap().session();
  session.settle(std::exchange(held_, std::vector<std::uint64_t>(held_.size())));
  for (; open_covers_ != 0; --open_covers_) session.end_cover();
}

}  // namespace farheap::containers
