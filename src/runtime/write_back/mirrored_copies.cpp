#include "runtime/write_back/mirrored_copies.hpp"

#include <mutex>

namespace farheap::runtime {

MirroredCopies::Counted MirroredCopies::add(const Copy& copy) {
  const auto& [container, key, value] = copy.record;
  const std::pair name(container, std::string(key));
  const std::lock_guard lock(lock_);
  const auto grouped = parts_.find({copy.ticket, Order::kGrouped});
  const bool is_grouped = grouped != parts_.end() && grouped->second.records.contains(name);
  const Order order = is_grouped ? Order::kGrouped : copy.order;
  Part& part = parts_[{copy.ticket, order}];
  const auto [place, is_new] = part.records.try_emplace(name);
  Latest& latest = place->second;

  const auto weight = [&] {
    const std::size_t value_bytes = latest.value ? latest.value->size() : 0;
    return ((1 + format_.count()) * protocol::footprint(key.size(), 0)) +
           (value_bytes * (latest.is_mere_data ? 1 : 1 + format_.count()));
  };
  const std::size_t before = is_new ? 0 : weight();
  latest.value = value;
  latest.is_mere_data = copy.is_mere_data;
  latest.charged_bytes += copy.charged_bytes;
  const std::size_t grown = std::max(weight(), before) - before;
  part.bytes.at(static_cast<std::size_t>(copy.saver)) += static_cast<std::int64_t>(grown);
  return {order, grown};
}

void MirroredCopies::make_wait(Ticket ticket) {
  const std::lock_guard lock(lock_);
  const auto first = parts_.find({ticket, Order::kFirst});
  if (first != parts_.end()) first->second.waits = true;
}

std::vector<QueuedRun> MirroredCopies::take(FunctionRef<bool(Ticket)> is_closed) {
  Parts closed;
  {
    const std::lock_guard lock(lock_);
    for (auto part = parts_.begin(); part != parts_.end();) {
      const auto here = part++;
      if (is_closed(here->first.first)) closed.insert(parts_.extract(here));
    }
  }
  std::vector<QueuedRun> runs;
  for (const Parts::value_type& part : closed) add_runs(part, runs);
  return runs;
}

// Mere data is mirrored in full once its own shard is lost, or it could not be read back.
void MirroredCopies::add_runs(const Parts::value_type& named, std::vector<QueuedRun>& runs) const {
  const auto& [ticket, order] = named.first;
  const Part& part = named.second;
  const bool mirrors_serve = ports_.mirrors_serve();
  client::WriteBatch needed = format_.new_batch();
  client::WriteBatch redundant = format_.new_batch();
  for (const auto& [name, latest] : part.records) {
    const MirrorFormat::Record record{name.first, name.second, latest.value};
    const bool blank = latest.is_mere_data && !ports_.is_lost(format_.own_shard(record));
    format_.write_own(mirrors_serve && !blank ? redundant : needed, record, latest.charged_bytes);
    format_.write_mirrors(redundant, record, blank);
  }
  for (client::WriteBatch* batch : {&needed, &redundant}) {
    for (client::RecordRun& run : batch->take_runs()) {
      run.is_redundant = batch == &redundant;
      runs.push_back({ticket, order, part.waits, {}, std::move(run)});
    }
  }
  runs.back().bytes = part.bytes;
}

}  // namespace farheap::runtime
