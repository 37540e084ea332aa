#include "server/replica/page_decoder.hpp"

#include <utility>

#include "protocol/container_drop.hpp"

namespace farheap::server {
namespace {

AskedPage asked_by_pull(std::uint64_t id, const protocol::Pull& pull) {
  const bool is_list =
      pull.from_container == protocol::kKeptForUndo || pull.from_container == protocol::kHeldWrites;
  return {id, is_list ? AskedPage::Kind::kList : AskedPage::Kind::kRestOfShard, pull};
}

}  // namespace

AskedPage AskedPage::of(const protocol::DataRequest& request) {
  const auto& [id, body] = request;
  if (const auto* pull = std::get_if<protocol::Pull>(&body)) return asked_by_pull(id, *pull);
  if (const auto* newer = std::get_if<protocol::PullNewer>(&body))
    return asked_by_pull(id, newer->from);
  if (const auto* stretch = std::get_if<protocol::PullStretch>(&body))
    return {id, Kind::kStretch, stretch->from, stretch->until_hash};
  if (const auto* unchecked = std::get_if<protocol::PullUnchecked>(&body))
    return {id, Kind::kStretch, unchecked->pull.from, unchecked->pull.until_hash};
  if (const auto* tail = std::get_if<protocol::PullTail>(&body)) {
    const auto& [heap, shard, shard_epoch] = tail->copy;
    return {id, Kind::kList, {heap, shard, shard_epoch, 0, tail->cursor}};
  }
  return {id};
}

bool AskedPage::covers(protocol::ContainerId container, HashRange hashes) const {
  // An unsaved drop comes with what it has erased.
  if (kind == Kind::kList || container == protocol::kDropsContainer) return true;
  if (container != from.from_container)
    return kind == Kind::kRestOfShard && container > from.from_container;
  return hashes.last >= from.from_hash && (!until_hash || hashes.first < *until_hash);
}

bool AskedPage::may_end_at(protocol::ContainerId container,
                           std::optional<std::uint64_t> next) const {
  if (!next) return !until_hash;
  if (kind == Kind::kRestOfShard)
    return std::pair(container, *next) > std::pair(from.from_container, from.from_hash);
  return next == until_hash || (*next > from.from_hash && (!until_hash || *next < *until_hash));
}

std::optional<PageDecoder> PageDecoder::open(std::string_view frame, const AskedPage& asked) {
  PageDecoder page(frame, asked);
  protocol::WireReader& reader = page.reader_;
  std::uint64_t id = 0;
  std::uint8_t kind = 0;
  const bool is_its_page = reader.get(id) && id == asked.id && asked.from.heap != 0 &&
                           reader.get(kind) &&
                           kind == protocol::DataReply::Body(protocol::ObjectPage{}).index();
  if (!is_its_page || !reader.get(page.saved_) || !reader.get(page.objects_left_))
    return std::nullopt;
  return page;
}

bool PageDecoder::next(protocol::StoredObject& object) {
  constexpr std::size_t kAheadBytes = 2048;
  constexpr std::size_t kUsualBytes = 6 * kCacheLineBytes;
  if (reader_.rest().size() > kAheadBytes + kUsualBytes) {
    prefetch_bytes(reader_.rest().data() + kAheadBytes, kUsualBytes);
  }
  --objects_left_;
  return reader_.get(object) && asked_.covers(object.container, {});
}

bool PageDecoder::finish(std::optional<std::uint64_t>& next_hash,
                         protocol::ContainerId& next_container) {
  return reader_.get(next_hash) && reader_.get(next_container) && reader_.rest().empty() &&
         asked_.may_end_at(next_container, next_hash);
}

}  // namespace farheap::server
