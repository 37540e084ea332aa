#include "client/lifelines.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

#include "protocol/owner_label.hpp"
#include "protocol/owner_lifeline.hpp"

namespace farheap::client {
namespace {

/// One may be lost with its server just as the owner ends.
constexpr int kLifelinesWanted = 2;
constexpr Duration kLifelineRedialPause = std::chrono::milliseconds(100);
/// For a leader that could not store what it was told.
constexpr Duration kTellAgainAfter = std::chrono::seconds(5);

}  // namespace

Lifelines::Lifeline* Lifelines::find(LinkId link) {
  for (auto& [server, lifeline] : by_server_) {
    if (lifeline.link == link) return &lifeline;
  }
  return nullptr;
}

bool Lifelines::on_frame(LinkId link, std::string_view frame) {
  Lifeline* lifeline = find(link);
  if (lifeline == nullptr) return false;
  const auto reply = protocol::decode<protocol::DataReply>(frame);
  if (const auto* refusal = reply ? std::get_if<protocol::Refusal>(&reply->body) : nullptr) {
    drop(*lifeline, refusal->status == protocol::DataStatus::kDenied ? Lifeline::State::kUnsupported
                                                                     : Lifeline::State::kBroken);
  } else {
    lifeline->state = Lifeline::State::kHeld;
  }
  return true;
}

bool Lifelines::on_end(LinkId link, const LinkEnd& end) {
  Lifeline* lifeline = find(link);
  if (lifeline == nullptr) return false;
  context_.heed(end);
  drop(*lifeline, Lifeline::State::kBroken);
  return true;
}

void Lifelines::drop(Lifeline& lifeline, Lifeline::State state) {
  context_.io.hang_up(lifeline.link);
  lifeline = {.state = state, .redial_at = context_.now + kLifelineRedialPause};
}

void Lifelines::dial(const protocol::ServerAddress& server) {
  const LinkId link = ++context_.last_link;
  context_.io.dial_lifeline(link, server.address);
  greet(server.server, by_server_[server.server] = {.link = link});
}

void Lifelines::greet(protocol::ServerId server, Lifeline& lifeline) {
  lifeline.checked_beside = links_.ready_link(server);
  const protocol::DataRequest request{1, protocol::lifeline_greeting(server, context_.record)};
  context_.send(lifeline.link, protocol::encode(request));
}

// Whatever broke the other link, such as a power cut, may have ended this one unheard. The server's
// host then resets it.
void Lifelines::check(protocol::ServerId server, Lifeline& lifeline) {
  const LinkId beside = links_.ready_link(server);
  if (beside != 0 && beside != lifeline.checked_beside) greet(server, lifeline);
}

void Lifelines::advance() {
  using State = Lifeline::State;
  // A server that is out of reach may come back as a later release.
  std::erase_if(by_server_, [&](const auto& entry) {
    return entry.second.link == 0 && !links_.ready(entry.first);
  });
  int count = 0;
  bool has_one = false;
  for (auto& [server, lifeline] : by_server_) {
    const std::string* address = context_.record.address_of(server);
    if (address == nullptr || lifeline.state == State::kUnsupported) continue;
    if (lifeline.state == State::kBroken && context_.due(lifeline.redial_at))
      dial({server, *address});
    if (lifeline.state == State::kHeld) check(server, lifeline);
    has_one = has_one || lifeline.state == State::kHeld;
    if (lifeline.state == State::kHeld || links_.ready(server)) ++count;
  }
  for (const protocol::ServerAddress& named : context_.record.servers) {
    if (count >= kLifelinesWanted) break;
    if (by_server_.contains(named.server) || !links_.ready(named.server)) continue;
    dial(named);
    ++count;
  }
  if (has_one && !protocol::has_lifeline(context_.record)) tell_leader();
}

void Lifelines::tell_leader() {
  if (is_telling_ || !context_.due(tell_at_)) return;
  is_telling_ = true;
  coordinator_.insist(protocol::Watch{.owner = coordinator_.ownership(), .has_lifeline = true},
                      [this](const protocol::HeapReply& /*reply*/) {
                        is_telling_ = false;
                        has_told_ = true;
                        if (!protocol::has_lifeline(context_.record))
                          tell_at_ = context_.now + kTellAgainAfter;
                      });
}

bool Lifelines::are_settled() const {
  if (has_told_ || protocol::has_lifeline(context_.record)) return true;
  return std::ranges::all_of(context_.record.servers, [&](const auto& named) {
    const auto found = by_server_.find(named.server);
    return !links_.ready(named.server) ||
           (found != by_server_.end() && found->second.state == Lifeline::State::kUnsupported);
  });
}

void Lifelines::hang_up() {
  for (const auto& [server, lifeline] : std::exchange(by_server_, {})) {
    if (lifeline.link != 0) context_.io.hang_up(lifeline.link);
  }
}

}  // namespace farheap::client
