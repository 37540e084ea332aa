// How a snapshot is read. A cursor is a hash, so each page may come from either copy.
#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "client/page_span.hpp"
#include "client/page_storage.hpp"
#include "client/snapshot/snapshot_core.hpp"
#include "protocol/checksum.hpp"
#include "protocol/corrupt_key.hpp"
#include "protocol/released_copy.hpp"

namespace farheap::client {
namespace {

constexpr Duration kSnapshotPeerSilentAfter = 2 * protocol::StillReading::kInterval;
constexpr Duration kSnapshotBusyPause = std::chrono::milliseconds(20);

PageSpan span_of(const ScanRequest& request, const protocol::HeapRecord& record,
                 std::optional<std::uint64_t> next_hash) {
  return {request.shard, static_cast<std::uint32_t>(record.shards.size()), request.from_hash,
          next_hash};
}

}  // namespace

void SnapshotCore::scan(const ScanRequest& request, Reply<ScanPage> reply) {
  if (context_.failure) return reply(context_.failure, {});
  reads_.push_back({request, std::move(reply), context_.deadline()});
}

void SnapshotCore::tally(const ScanRequest& request, const protocol::TallyFilter& filter,
                         Reply<TallyPage> reply) {
  if (context_.failure) return reply(context_.failure, {});
  const auto count_page = [filter, reply](std::exception_ptr error, const ScanPage& page) {
    TallyPage counted{.next_hash = page.next_hash};
    for (const auto& [key, value] : page.objects) counted.tally.add(filter, key, value.size());
    reply(std::move(error), counted);
  };
  reads_.push_back({.request = request,
                    .reply = count_page,
                    .deadline = context_.deadline(),
                    .tally_filter = protocol::encode(filter),
                    .reply_with_tally = std::move(reply)});
}

void SnapshotCore::release(protocol::ShardIndex shard) {
  if (stage_ != Stage::kTaken) return;
  const protocol::DataRequest request{0, protocol::ReleaseShard{shard}};
  for (const auto& [server, peer] : peers_) {
    if (peer.shard_epochs.at(shard) != 0) context_.send(peer.link, protocol::encode(request));
  }
}

void SnapshotCore::keep_alive() {
  if (!context_.due(keep_alive_at_)) return;
  keep_alive_at_ = context_.now + protocol::StillReading::kInterval;
  context_.due(keep_alive_at_);
  for (auto& [server, peer] : peers_) {
    const std::uint64_t received = context_.io.received_bytes(peer.link);
    const bool has_sent_frame = std::exchange(peer.has_sent_frame, false);
    if (std::exchange(peer.received_bytes, received) != received) {
      peer.heard_at = context_.now;
      if (!has_sent_frame) note_page_arriving(server);  // Nothing else is so long.
    }
    context_.send(peer.link, protocol::encode(protocol::DataRequest{0, protocol::Ping{}}));
  }
  if (std::exchange(is_telling_leader_, true)) return;
  protocol::StillReading reading{.heap = record_.heap};
  for (protocol::ShardIndex shard = 0; shard < record_.shards.size(); ++shard)
    reading.holders.push_back(copies_of(shard, Stage::kThawing));
  coordinator_.ask(std::move(reading),
                   [this](const auto& /*reply*/) { is_telling_leader_ = false; });
}

void SnapshotCore::note_page_arriving(protocol::ServerId server) {
  for (PageRead& read : reads_) {
    if (read.asked == server) read.deadline = context_.deadline();
  }
}

bool SnapshotCore::advance_read(PageRead& read) {
  std::vector<protocol::ServerId> copies = copies_of(read.request.shard, Stage::kThawing);
  std::erase_if(copies, [&](protocol::ServerId server) { return read.corrupt.contains(server); });
  if (copies.empty()) return on_no_copy(read);
  if (context_.has_passed(read.deadline)) {
    read.reply(make_error<Unavailable>(fmt::format(
                   "no server answered for shard {} of heap '{}' within {}", read.request.shard,
                   record_.name, format_duration(context_.timeout))),
               {});
    return true;
  }
  const auto is_silent = [this](protocol::ServerId server) {
    return context_.now - peers_.at(server).heard_at > kSnapshotPeerSilentAfter;
  };
  if (!std::ranges::all_of(copies, is_silent)) std::erase_if(copies, is_silent);
  if (std::ranges::count(copies, read.asked) > 0 || !context_.due(read.not_before)) return false;
  read.asked = copies.back();  // The owner's misses prefer the first.
  read.id = ++last_read_id_;
  const auto& [container, shard, from_hash, keys_only] = read.request;
  protocol::DataRequest request{read.id, protocol::Scan{shard, container, from_hash, keys_only}};
  read.has_asked_for_tally = read.reply_with_tally && peers_.at(read.asked).can_tally;
  if (read.has_asked_for_tally) {
    request.body = protocol::CallAgent{shard, container, protocol::kTallyAgent, read.tally_filter,
                                       {},    from_hash};
  }
  context_.send(peers_.at(read.asked).link, protocol::encode(request));
  return false;
}

std::exception_ptr SnapshotCore::reason_for_no_copy(const PageRead& read) const {
  if (read.corrupt.size() > 1 && may_be_mended(record_.shards[read.request.shard])) {
    return make_error<Unavailable>(fmt::format(
        "an object in heap '{}' is corrupt, and may yet be mended; try again after its repair",
        record_.name));
  }
  if (read.corrupt.size() > 1 && read.may_be_sent_again && closed_by_ == 0) {
    return make_error<SnapshotLost>(
        fmt::format("a write to heap '{}' that was in flight is corrupt on its servers; try again "
                    "once its owner has sent it again, or the heap has been reopened",
                    record_.name));
  }
  if (read.corrupt.size() > 1) {
    return make_error<DataLost>(
        fmt::format("every copy of an object in heap '{}' is corrupt", record_.name));
  }
  if (lacked_room_) {
    return make_error<PoolFull>(fmt::format(
        "the servers of heap '{}' have no room for the old values of what its owner has "
        "changed since the copy began; add a server, or try again when it writes less",
        record_.name));
  }
  return nullptr;
}

bool SnapshotCore::on_no_copy(const PageRead& read) {
  const std::exception_ptr reason = reason_for_no_copy(read);
  const std::exception_ptr loss = make_error<SnapshotLost>(
      read.corrupt.empty()
          ? fmt::format("every server that had the snapshot of shard {} of heap '{}' has failed, "
                        "or has handed that shard on; try again",
                        read.request.shard, record_.name)
          : fmt::format("an object is corrupt on the only server that has the snapshot of shard {} "
                        "of heap '{}'; try again",
                        read.request.shard, record_.name));
  const bool gives_up = reason || closed_by_ == 0;
  gives_up ? read.reply(reason ? reason : loss, {}) : take_again(loss, read.deadline);
  return gives_up;
}

bool SnapshotCore::on_tally(PageRead& read, protocol::ServerId server,
                            const protocol::AgentResult& result) {
  const std::optional<protocol::Tally> tally = protocol::decode<protocol::Tally>(result.result);
  if (!tally || !span_of(read.request, record_, result.next_hash).advances()) {
    peers_.at(server).can_tally = false;
    return false;
  }
  note_page_arriving(server);
  read.reply_with_tally(nullptr, {*tally, result.next_hash});
  return true;
}

bool SnapshotCore::on_page(PageRead& read, const protocol::DataReply::Body& answer,
                           std::string_view frame) {
  const protocol::ServerId server = std::exchange(read.asked, 0);
  const auto* tally = std::get_if<protocol::AgentResult>(&answer);
  if (tally != nullptr && read.has_asked_for_tally) return on_tally(read, server, *tally);
  const auto* result = std::get_if<protocol::ScanResult>(&answer);
  const PageSpan span =
      span_of(read.request, record_, result != nullptr ? result->next_hash : std::nullopt);
  if (result == nullptr || !span.advances()) {
    const auto* given = std::get_if<protocol::Refusal>(&answer);
    const protocol::Refusal refusal = given != nullptr ? *given : protocol::Refusal{};
    if (refusal.status == protocol::DataStatus::kNoSpace) {
      read.not_before = context_.now + kSnapshotBusyPause;
    } else if (refusal.status == protocol::DataStatus::kBadRequest && read.has_asked_for_tally) {
      peers_.at(server).can_tally = false;
    } else if (refusal.reason == protocol::kUnsavedAndCorrupt) {
      read.corrupt.insert(server);
      read.may_be_sent_again = true;
    } else if (refusal.reason == protocol::kCorruptKeyReason) {
      read.corrupt.insert(server);
    } else {
      lacked_room_ = lacked_room_ || refusal.reason == protocol::kNoRoomForSnapshot;
      peers_.at(server).shard_epochs.at(read.request.shard) = 0;
    }
    return false;
  }
  note_page_arriving(server);
  pause_point("snapshot.page");
  const auto storage = make_page_storage();
  storage->assign(frame);
  ScanPage page{.storage = storage, .next_hash = result->next_hash};
  const auto kept = [&](std::string_view part) {
    return std::string_view(*page.storage).substr(part.data() - frame.data(), part.size());
  };
  const std::uint64_t seed = protocol::container_seed(record_.heap, read.request.container);
  page.objects.reserve(result->items.size());
  for (const protocol::ScanItem& item : result->items) {
    const std::uint64_t hash = protocol::key_hash(seed, item.key);
    if (span.contains(hash) &&
        (read.request.keys_only || item.checksum == protocol::object_checksum(hash, item.value))) {
      page.objects.push_back({kept(item.key), kept(item.value)});
      continue;
    }
    // The page ends here. The next starts with this object, and so goes to the other copy. Its own
    // key may be what is corrupt, so the cursor comes from the one before.
    const auto last_hash = [&] { return protocol::key_hash(seed, page.objects.back().key); };
    while (!page.objects.empty() && last_hash() == hash) page.objects.pop_back();
    if (page.objects.empty()) {
      read.corrupt.insert(server);
      return false;
    }
    page.next_hash = last_hash() + 1;
    break;
  }
  read.reply(nullptr, std::move(page));
  return true;
}

}  // namespace farheap::client
