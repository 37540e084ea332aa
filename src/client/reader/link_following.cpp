// How a link asks its server to follow pointers, and passes on the objects that they led to.
#include <algorithm>
#include <array>
#include <utility>

#include "client/reader/link.hpp"
#include "protocol/following.hpp"

namespace farheap::client {

void Link::ask_to_follow(protocol::ReadRequestBuilder& request, std::span<Read* const> reads) {
  if (std::ranges::none_of(reads, &Read::follows_pointers)) return;
  protocol::FollowPlan plan = sink_.follow_plan();
  for (std::size_t i = 0; i < reads.size(); ++i) plan.keys[i] = reads[i]->follows_pointers;
  plan.add_to(request);
}

// They go before the answers, so that whoever an answer wakes finds them there.
void Link::take_followed(const protocol::ReadReplyParser& reply, std::span<Read* const> reads,
                         Instant now) {
  if (std::ranges::none_of(reads, &Read::follows_pointers)) return;
  std::array<Followed, 16> some;
  std::size_t count = 0;
  protocol::FollowedObjectParser parser(reply);
  for (protocol::FollowedObject object; parser.next(object);) {
    if (!reads[object.from]->follows_pointers) break;
    some[count++] = {reads[object.from], object.number, object.checksum, object.value};
    if (count == some.size()) sink_.followed({some.data(), std::exchange(count, 0)}, server_, now);
  }
  if (count != 0) sink_.followed({some.data(), count}, server_, now);
}

}  // namespace farheap::client
