// One lifeline for each server that has joined. Two servers may give the same address.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "coordinator/io/lifeline.hpp"
#include "coordinator/state/actions.hpp"

namespace farheap::coordinator {

class Lifelines {
 public:
  using Dial = std::function<std::unique_ptr<Lifeline>(std::function<bool()> is_wanted)>;

  explicit Lifelines(std::function<bool(LinkId)> is_open) : is_open_(std::move(is_open)) {}

  /// For a server that has joined on `link`. Keeps a lifeline that this run has welcomed, or dials
  /// one.
  const Lifeline& watch(LinkId link, const protocol::ServerAddress& join, std::uint64_t run,
                        const Dial& dial) {
    std::erase_if(by_server_, [&](const auto& entry) {
      const Watched& old = entry.second;
      if (old.lifeline == nullptr || old.lifeline->finished()) return true;
      if (entry.first != join.server) return old.address == join.address && !is_open_(old.link);
      // The end of a process that had this ID at another address says nothing of this one.
      return old.address != join.address || old.lifeline->run() != run ||
             !old.lifeline->is_welcomed();
    });
    Watched& watched = by_server_[join.server];
    watched.address = join.address;
    watched.link = link;
    if (watched.lifeline == nullptr)
      watched.lifeline = dial([this, &watched] { return is_open_(watched.link); });
    return *watched.lifeline;
  }

 private:
  struct Watched {
    std::string address;
    LinkId link = 0;
    std::unique_ptr<Lifeline> lifeline;  // Null if the dial threw.
  };

  const std::function<bool(LinkId)> is_open_;
  std::map<protocol::ServerId, Watched> by_server_;
};

}  // namespace farheap::coordinator
