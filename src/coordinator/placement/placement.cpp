#include "coordinator/placement/placement.hpp"

#include <algorithm>
#include <optional>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "coordinator/placement/ration.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/returned_copy.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;
using protocol::Member;
using protocol::Shard;

constexpr Duration kComplaintsRememberedFor = 30s;
constexpr std::uint32_t kMostTransfers = 32;
constexpr std::uint32_t kMostSmallTransfers = 256;
/// Each round of moves takes a heartbeat however small they are, and this much can be copied in
/// one.
constexpr std::uint64_t kSmallRoundBytes = std::uint64_t{32} << 20;
constexpr double kMostUnevenDeal = 1.25;
constexpr double kLeastNominalBytes = 4096;
/// A repair or drain lasts as long as its busiest target, so spreading it comes before evening the
/// pool out.
constexpr double kIncomingWeight = 16;

/// What a copy counts for besides its present size: new ones are empty, but will not stay so.
double nominal_shard_bytes(Roster& roster) {
  double bytes = 0;
  double copies = 1;
  for (const auto& [id, server] : roster.servers()) {
    if (!server.up()) continue;
    bytes += static_cast<double>(server.latest.used_bytes);
    copies += static_cast<double>(server.assigned.copies);
  }
  return std::max(bytes / copies, kLeastNominalBytes);
}

/// How heavily the server would be loaded with one more copy.
double load_of(const Server& server, double nominal_bytes) {
  const auto copies = static_cast<double>(server.assigned.copies + 1);
  return (server.settled_bytes() + copies * nominal_bytes) / server.capacity();
}

/// How many more of its copies are preferred than not.
std::int64_t surplus_of_preferred(const Server* server) {
  return static_cast<std::int64_t>((2 * server->assigned.preferred) - server->assigned.copies);
}

/// Unlike std::shuffle, gives the same order from a seed under every standard library.
template <class Swap>
void shuffle(std::size_t count, std::mt19937_64& random, Swap swap) {
  for (std::size_t i = 1; i < count; ++i) swap(i, random() % (i + 1));
}

/// By where they will be once their moves have ended.
bool have_one_pair(const Shard& first, const Shard& second) {
  const auto pair_of = [](const Shard& shard) {
    return std::minmax({shard.members.front().server, shard.members.back().server});
  };
  return pair_of(first) == pair_of(second);
}

/// Swaps whole pairs of servers, so each server keeps its share.
void part_partners(std::vector<Shard>& shards) {
  for (ShardIndex index = 0; index < shards.size(); ++index) {
    if (!shares_pair_with_partner(shards, index)) continue;
    for (ShardIndex other = 0; other < shards.size(); ++other) {
      if (have_one_pair(shards[index], shards[other]) ||
          have_one_pair(shards[index], shards[protocol::partner_of(other, shards.size())])) {
        continue;
      }
      std::swap(shards[index].members, shards[other].members);
      break;
    }
  }
}

/// Deals out the shards of one new heap.
class Dealer {
 public:
  Dealer(Pool& pool, const Widths& widths)
      : pool_(pool), nominal_bytes_(nominal_shard_bytes(pool.roster)) {
    for (auto& [id, server] : pool.roster.servers()) {
      if (server.takes_shards()) ranked_.push_back(&server);
    }
    // One that wants to stop waits for each of its twins to be walked, and would never be done.
    const auto avoided = [&](const Server* server) {
      return server->is_avoided(pool.now) || server->stop_asked_at;
    };
    const auto sound = std::ranges::find_if_not(ranked_, avoided);
    const auto pairs_with_it = [&](const Server* other) {
      return !avoided(other) && !pool.too_close(**sound, *other);
    };
    if (std::ranges::any_of(ranked_, pairs_with_it)) std::erase_if(ranked_, avoided);
    shuffle(ranked_.size(), pool.random,
            [&](std::size_t i, std::size_t j) { std::swap(ranked_[i], ranked_[j]); });
    std::ranges::stable_sort(ranked_, {}, [&](const Server* server) { return load(*server); });
    const std::size_t width = std::min(widths.read, ranked_.size());
    // Either role takes as many bytes. Left to chance, some servers would get half as many reads
    // again as the mean, and a query waits for its slowest server.
    if (const std::size_t both = width + widths.scatter;
        !widths.shares_roles && ranked_.size() >= both) {
      std::ranges::stable_sort(std::span(ranked_).first(both), {}, surplus_of_preferred);
    }
    preferred_ = std::span(ranked_).first(width);
    for (const Server* server : preferred_) preferred_capacity_ += server->capacity();
    widths.shares_roles ? seconds_.assign(preferred_.begin(), preferred_.end())
                        : choose_seconds(width);
    evens_roles_ = widths.shares_roles;
  }

  Shard deal(const Heap& heap) {
    // Reads follow the preferred copies, so not even an empty server gets most of them, unless the
    // pool is too small to even out its bytes in any other way.
    const bool shares_roles = seconds_.size() == ranked_.size();
    const auto has_less_than_its_share = [&](const Server& server) {
      return shares_roles || preferred_dealt_[server.id()] * preferred_capacity_ <
                                 kMostUnevenDeal * static_cast<double>(heap.record.shards.size()) *
                                     server.capacity();
    };
    const auto is_behind = [&](const Server& server) {
      const auto dealt = [&](const Server* one) {
        return preferred_dealt_[one->id()] / one->capacity();
      };
      return std::ranges::none_of(
          preferred_, [&](const Server* other) { return dealt(other) < dealt(&server); });
    };
    const Server* first = evens_roles_ ? lightest(preferred_, is_behind)
                                       : lightest(preferred_, has_less_than_its_share);
    ++preferred_dealt_[first->id()];
    const auto apart = [&](const Server& server) { return !pool_.too_close(server, *first); };
    const Server* second = lightest(seconds_, apart);
    if (second == nullptr) second = lightest(ranked_, apart);
    if (second == nullptr) {
      pool_.unsettled.insert(heap.id());  // Its copies must move apart.
      second = lightest(ranked_, [&](const Server& server) { return &server != first; });
    }
    return {.members = {{first->id()}, {second->id()}}};
  }

  /// Dealing in turn pairs each server with one partner, which would then repair it alone.
  void mix_pairs(Heap& heap) const {
    std::vector<Shard>& shards = pool_.catalog.edit(heap).shards;
    const auto apart = [&](const Shard& first, const Shard& second) {
      return !pool_.too_close(pool_.roster.at(first.members[0].server),
                              pool_.roster.at(second.members[1].server));
    };
    shuffle(shards.size(), pool_.random, [&](std::size_t i, std::size_t j) {
      if (apart(shards[i], shards[j]) && apart(shards[j], shards[i])) {
        std::swap(shards[i].members[1], shards[j].members[1]);
      }
    });
  }

 private:
  double load(const Server& server) const { return load_of(server, nominal_bytes_); }

  void choose_seconds(std::size_t width) {
    const std::size_t scatter = pool_.policy.scatter_width;
    if (ranked_.size() < width + scatter) {
      seconds_ = ranked_;
      return;
    }
    // With few domains, the lightest of the rest may all share one with the preferred servers.
    seconds_.assign(ranked_.begin() + static_cast<std::ptrdiff_t>(width), ranked_.end());
    std::ranges::stable_sort(seconds_, {}, [&](const Server* server) {
      const auto near = [&](const Server* other) { return pool_.too_close(*other, *server); };
      return 2 * static_cast<std::size_t>(std::ranges::count_if(preferred_, near)) > width;
    });
    seconds_.resize(scatter);
  }

  template <class Test>
  const Server* lightest(std::span<Server* const> servers, Test allowed) const {
    const Server* best = nullptr;
    for (const Server* server : servers) {
      if (allowed(*server) && (best == nullptr || load(*server) < load(*best))) best = server;
    }
    return best;
  }

  Pool& pool_;
  double nominal_bytes_;
  std::vector<Server*> ranked_;
  std::span<Server* const> preferred_;
  double preferred_capacity_ = 0;
  std::map<ServerId, double> preferred_dealt_;
  std::vector<Server*> seconds_;
  bool evens_roles_ = false;
};

/// Whether this leader has told it that it may stop for good, or an earlier one's word may still be
/// on its way. It would then leave with whatever it is given.
bool may_have_been_let_go(const Pool& pool, const Server& server) {
  return server.assigned.draining &&
         (server.assigned.let_go || server.shown_roll.term != pool.term ||
          !server.steadily_heard_since(server.shown_roll.term_since));
}

}  // namespace

bool has_room(const Server& server, std::uint64_t bytes, bool counting_credit) {
  const std::uint64_t taken = counting_credit ? server.committed_bytes() : server.latest.used_bytes;
  return taken + server.assigned.incoming_bytes + bytes <= server.about.capacity_bytes;
}

bool busy_moving(const Server& server) {
  const Assignment& assigned = server.assigned;
  const bool small = assigned.incoming_bytes + assigned.outgoing_bytes < kSmallRoundBytes;
  return assigned.transfers >= (small ? kMostSmallTransfers : kMostTransfers);
}

void book_transfer(Pool& pool, const Heap& heap, Server& target, std::uint64_t bytes) {
  target.assigned.incoming_bytes += bytes;
  ++target.assigned.transfers;
  pool.unsettled.insert(heap.id());
}

bool shares_pair_with_partner(const std::vector<Shard>& shards, ShardIndex index) {
  const ShardIndex partner = protocol::partner_of(index, shards.size());
  return partner != index && have_one_pair(shards[index], shards[partner]);
}

void place_new_heap(Pool& pool, Heap& heap, std::uint32_t asked_read_width) {
  Dealer dealer(pool, Widths::of(pool, asked_read_width));
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    pool.catalog.set_shard(heap, index, dealer.deal(heap), "its heap is new");
  }
  dealer.mix_pairs(heap);
  part_partners(pool.catalog.edit(heap).shards);
}

Placer::Placer(const Pool& pool, const Heap& heap, bool urgent)
    : pool_(pool),
      heap_(heap),
      pressed_(urgent || pool.stranded.active(pool.now)),
      nominal_bytes_(nominal_shard_bytes(pool.roster)),
      levels_(PoolFullness(pool.roster).for_heap(heap.record)),
      spread_(pool, heap, levels_),
      keeps_partners_apart_(pool.policy.read_width > 1 || pool.policy.scatter_width > 1) {
  uses_whole_pool_ = std::ranges::all_of(pool.roster.servers(), [&](const auto& entry) {
    return !entry.second.takes_shards() || uses(entry.second);
  });
}

Server* Placer::choose(ShardIndex index, const Shard& shard, ServerId leaver, std::uint64_t bytes,
                       Need need, ServerId only, bool needs_faster) const {
  const Role role = role_of(shard, leaver);
  const auto group_bytes =
      static_cast<double>(bytes * pool_.roster.at(leaver).assigned.copies_by_heap.at(heap_.id()));
  // The other member would never get the unsaved writes that an ousted copy brought along.
  const bool must_be_empty =
      may_be_uneven(shard) && std::ranges::any_of(shard.members, [&](const Member& member) {
        return member.server != leaver && !pool_.roster.at(member.server).dead();
      });
  Server* best = nullptr;
  std::optional<std::tuple<bool, bool, bool, bool, bool, Meeting, int, bool, double>> best_rank;
  for (auto& [id, server] : pool_.roster.servers()) {
    if (only != 0 && id != only) continue;
    if (needs_faster && !server.disk.outpaces(pool_.roster.at(leaver).disk)) continue;
    if (!server.audible || !server.reached || server.has_failed_drive() ||
        may_have_been_let_go(pool_, server) || shard.find_member(id) != nullptr ||
        shard.is_set_aside(id) || !has_room(server, bytes, false) ||
        (must_be_empty && shard.holds(id)) ||
        (server.assigned.steps_out && pool_.roster.at(leaver).up()) ||
        (has_too_many_spans(shard, id) && !pool_.roster.at(leaver).given_up())) {
      continue;
    }
    const bool compromise = !can_take(server, shard, leaver, bytes);
    const bool crowded = fullness(server, static_cast<double>(bytes)) > levels_.crowded();
    // Roles are kept apart where there is a choice. A repair without one is spread all the same.
    const bool mixes_roles =
        uses(server) && !spread_.is_home(id, role) && !(uses_whole_pool_ && need != Need::kPlanned);
    // A server that is new to the heap should have room for all that the leaver has of it.
    const bool cramped = !uses(server) && fullness(server, group_bytes) > levels_.crowded();
    const int widens =
        crowded ? 0 : (2 * widening(server, role)) + (mixes_roles || cramped ? 1 : 0);
    // A drain fills the emptiest server first, which leaves the least to even out, but queues no
    // more there than one round of moves takes.
    const std::uint64_t queued =
        excess(server.assigned.incoming_bytes, need == Need::kPlanned ? kSmallRoundBytes : 0);
    const double load = load_of(server, nominal_bytes_) +
                        (kIncomingWeight * static_cast<double>(queued) / server.capacity());
    // An owner that is cut off from every other domain must not try their servers for ever.
    const bool is_last_choice =
        shares_domain(server, shard, leaver) ||
        (need == Need::kCutOff && heap_.had_trouble_with(id, kComplaintsRememberedFor, pool_.now));
    const std::tuple rank(compromise, is_last_choice, is_doubted(server), shard.holds(id), crowded,
                          meeting_with_partner(server, index, shard, leaver), widens,
                          need == Need::kPlanned && busy_moving(server), load);
    const bool will_do =
        !compromise || need == Need::kDown ||
        (need == Need::kCutOff && !heap_.had_trouble_with(id, kComplaintsFreshFor, pool_.now));
    if (will_do && (!best_rank || rank < *best_rank)) {
      best = &server;
      best_rank = rank;
    }
  }
  return best;
}

bool Placer::suits(const Server& server, ShardIndex index, ServerId leaver,
                   std::uint64_t bytes) const {
  const Shard& shard = heap_.record.shards[index];
  return can_take(server, shard, leaver, bytes) &&
         meeting_with_partner(server, index, shard, leaver) == Meeting::kNone;
}

Placer::Meeting Placer::meeting_with_partner(const Server& server, ShardIndex index,
                                             const Shard& shard, ServerId leaver) const {
  const std::vector<Shard>& shards = heap_.record.shards;
  const ShardIndex partner = protocol::partner_of(index, shards.size());
  if (!keeps_partners_apart_ || partner == index) return Meeting::kNone;
  const std::vector<Member>& theirs = shards[partner].members;
  Meeting meeting = Meeting::kLasting;
  for (const Member& member : shard.members) {
    const Member* shared =
        shards[partner].find_member(member.server == leaver ? server.id() : member.server);
    if (shared == nullptr) return Meeting::kNone;
    if (shared != &theirs.front() && shared != &theirs.back())
      meeting = Meeting::kUntilPartnerHasMoved;
  }
  return meeting;
}

bool Placer::can_take(const Server& server, const Shard& shard, ServerId leaver,
                      std::uint64_t bytes) const {
  // Whoever waits for room cannot also wait for old trouble to be forgotten.
  const Duration memory = pressed_ ? kComplaintsFreshFor : kComplaintsRememberedFor;
  const bool moves_apart = shares_domain(pool_.roster.at(leaver), shard, leaver);
  const bool shunned = heap_.had_trouble_with(server.id(), memory, pool_.now) ||
                       (!pressed_ && !moves_apart && server.is_avoided(pool_.now));
  return server.takes_shards() && !shard.holds(server.id()) && has_room(server, bytes, true) &&
         !shunned && !shares_domain(server, shard, leaver);
}

bool Placer::is_doubted(const Server& server) const {
  return server.is_avoided(pool_.now) ||
         heap_.had_trouble_with(server.id(), kComplaintsRememberedFor, pool_.now);
}

int Placer::widening(const Server& server, Role role) const {
  if (spread_.has_vacancy(role) || spread_.is_home(server.id(), role)) return 0;
  return spread_.copies(role).contains(server.id()) ? 1 : 2;
}

bool Placer::uses(const Server& server) const {
  return server.assigned.copies_by_heap.contains(heap_.id());
}

bool Placer::shares_domain(const Server& server, const Shard& shard, ServerId leaver) const {
  return std::ranges::any_of(shard.members, [&](const Member& member) {
    return member.server != leaver && pool_.too_close(server, pool_.roster.at(member.server));
  });
}

}  // namespace farheap::coordinator
