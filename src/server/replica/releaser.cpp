#include "server/replica/releaser.hpp"

#include <algorithm>

#include "protocol/released_copy.hpp"
#include "server/replica/page_merger.hpp"

namespace farheap::server {
namespace {

/// A later answer says too little about the present, so the members are then asked again.
constexpr Duration kAnswersCountFor = std::chrono::seconds(1);

}  // namespace

void Releaser::follow(const std::shared_ptr<HeapCopy>& heap, const protocol::HeapRecord& record) {
  std::erase_if(releases_, [&](const Release& release) { return release.heap == heap; });
  ++last_ping_;
  for (protocol::ShardIndex index = 0; index < record.shards.size(); ++index) {
    const protocol::Shard& shard = record.shards[index];
    const protocol::OustedCopy* own = shard.find_ousted(holdings_.self());
    if (own == nullptr || !is_released(*own) || heap->shard(index).held() == nullptr) continue;
    hang_up_at_ = now_ + kAnswersCountFor;
    Release release{heap, index, {}, last_ping_, hang_up_at_};
    for (const protocol::Member& member : shard.members) {
      release.members.push_back(member.server);
      if (const std::string* address = record.address_of(member.server)) {
        ping(member.server, *address);
      }
    }
    releases_.push_back(std::move(release));
  }
}

void Releaser::ping(protocol::ServerId server, const std::string& address) {
  Link& link = links_[server];
  if (link.connection == 0) link.connection = dial_source(outputs_, server, address);
  if (std::exchange(link.asked, last_ping_) == last_ping_) return;
  outputs_.send(link.connection,
                protocol::encode(protocol::DataRequest{last_ping_, protocol::Ping{}}));
}

Releaser::Links::iterator Releaser::find_link(ConnectionId connection) {
  return std::ranges::find_if(
      links_, [&](const auto& entry) { return entry.second.connection == connection; });
}

bool Releaser::on_frame(ConnectionId connection, std::string_view frame) {
  const auto link = find_link(connection);
  if (link == links_.end()) return false;
  const auto reply = protocol::decode<protocol::DataReply>(frame);
  if (reply && !std::holds_alternative<protocol::Refusal>(reply->body)) {
    link->second.answered = reply->id;
    erase_confirmed();
  } else {
    // Another server has the address, and would answer the ping.
    outputs_.close(connection);
    links_.erase(link);
  }
  return true;
}

bool Releaser::on_close(ConnectionId connection) {
  const auto link = find_link(connection);
  if (link == links_.end()) return false;
  links_.erase(link);
  return true;
}

void Releaser::erase_confirmed() {
  std::erase_if(releases_, [&](const Release& release) {
    const auto has_answered = [&](protocol::ServerId member) {
      const auto link = links_.find(member);
      return link != links_.end() && link->second.answered >= release.ping;
    };
    if (!std::ranges::all_of(release.members, has_answered)) return false;
    holdings_.erase_released(lane_, *release.heap, release.shard);
    outputs_.report_soon();
    return true;
  });
}

void Releaser::tick(Instant now) {
  now_ = now;
  if (now >= hang_up_at_) {
    for (const auto& [server, link] : std::exchange(links_, {})) outputs_.close(link.connection);
  }
  const auto is_stale = [&](const Release& release) { return now >= release.stale_at; };
  for (auto stale = std::ranges::find_if(releases_, is_stale); stale != releases_.end();
       stale = std::ranges::find_if(releases_, is_stale)) {
    const std::shared_ptr<HeapCopy> heap = stale->heap;
    follow(heap, *heap->record());
  }
}

}  // namespace farheap::server
