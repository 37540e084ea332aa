#include "coordinator/recovery/roll_call.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "coordinator/heaps/takeovers.hpp"
#include "coordinator/recovery/dark_domains.hpp"
#include "coordinator/recovery/forgotten_servers.hpp"
#include "coordinator/recovery/freezing.hpp"
#include "coordinator/recovery/recovery.hpp"

namespace farheap::coordinator {
namespace {

using protocol::Roll;

/// A pool that has never had a heap stays below the rolls of any that it turns out to be.
constexpr int kHeaplessGenerationShift = 16;
/// Until then a roll is only slow, and opens queue behind it.
constexpr Duration kWitnessesLateAfter = std::chrono::milliseconds(750);
constexpr Duration kThawInterval = std::chrono::milliseconds(200);
constexpr Duration kLogInterval = std::chrono::seconds(5);
/// The note that has `Pool::versions_after`.
constexpr Roll::Note kVersionsAfter{52};
/// The one that has `Catalog::highest_withdrawn_version`.
constexpr Roll::Note kWithdrawnVersion{54};
/// No name gets so many versions under one leader, so a later generation's are all higher.
constexpr std::uint64_t kVersionsInAGeneration = 1'000'000'000;

std::uint64_t latest_generation_in(const Roll& roll) {
  return std::max(roll.generation(), roll.number >> Roll::kGenerationShift);
}

bool all_up(Roster& roster, const ServerList& servers) {
  return std::ranges::all_of(servers, [&](const protocol::ServerAddress& named) {
    const Server* server = roster.find(named.server);
    return server != nullptr && server->up();
  });
}

bool has_new_address(const ServerList& now, const ServerList& before) {
  return now != before && std::ranges::any_of(now, [&](const protocol::ServerAddress& named) {
           return std::ranges::count(before, named) == 0;
         });
}

void list_holders(Roster& roster, Roll& roll) {
  const ServerList witnesses = roll.servers;
  ServerList down;
  for (const auto& [id, server] : roster.servers()) {
    if ((server.up() || server.assigned.copies > 0) && !lists(witnesses, id))
      (server.up() ? roll.servers : down).push_back({id, server.about.address});
  }
  roll.servers.insert(roll.servers.end(), down.begin(), down.end());
  if (!down.empty()) roll.notes[Roll::Note::kDown] = down.size();
}

/// One that has ended with no disk brings nothing back. A pool that looks new cannot name any.
bool may_see_a_server_return(const CatalogCheck& check) {
  return check.looks_new() ||
         std::ranges::any_of(check.missed(), [&](const protocol::ServerAddress& named) {
           const Server* server = check.pool.roster.find(named.server);
           return server == nullptr || !server->dead();
         });
}

/// For an order to recover, once the servers that are heard have given all that they have.
void go_on_without(const CatalogCheck& check, const Wait& wait) {
  Pool& pool = check.pool;
  if (!check.has_heard_out_running_servers()) return;
  for (const protocol::ServerAddress& named : wait.servers) {
    Server& server = pool.roster.at(named.server);
    if (server.audible) continue;
    if (pool.recovery.gives_up_missing) {
      forget(pool.roster, server);
    } else {
      pool.recovery.obstacle = wait.reason;
    }
  }
}

}  // namespace

void RollCall::recall(ServerList servers, std::uint64_t roll_number) {
  noted_ = std::move(servers);
  has_note_ = true;
  noted_number_ = noted_.empty() ? 0 : roll_number;
  highest_generation_ = noted_number_ >> Roll::kGenerationShift;
}

void RollCall::forget_pool() {
  recall({}, 0);
  heard_ = {};
  note_due_ = number_due_ = true;
}

std::optional<std::uint64_t> RollCall::take_number_to_note() {
  return has_note_ && std::exchange(number_due_, false) ? std::optional(noted_number_)
                                                        : std::nullopt;
}

std::optional<ServerList> RollCall::take_servers_to_note() {
  return has_note_ && std::exchange(note_due_, false) ? std::optional(noted_) : std::nullopt;
}

void RollCall::note_servers(const Server& shown_by, const Roll& roll) {
  // Its own leader has sent it since this coordinator last heard from the server.
  const bool is_fresh = roll.term == shown_by.shown_roll.term &&
                        roll.number > shown_by.shown_roll.number &&
                        roll.number >> Roll::kGenerationShift == roll.generation();
  if (roll.number < heard_.number || !roll.has_had_heaps()) return;
  // Forgotten witnesses hear of no later roll, and would vouch for an etcd that goes back to them.
  // A fresh roll with a lower number is from a leader that has gone on regardless.
  const bool has_new_servers = !heard_.has_had_heaps() || roll.servers != heard_.servers ||
                               roll.note(Roll::Note::kDown) != heard_.note(Roll::Note::kDown) ||
                               Witnesses::of(roll).present != Witnesses::of(heard_).present;
  if (roll.number > noted_number_ ? has_new_servers : is_fresh && roll.number < noted_number_) {
    noted_number_ = roll.number;
    number_due_ = true;
  }
  ServerList servers = roll.servers;
  // A roll that a server has brought along may be older than the note, so it takes nobody off it.
  for (const protocol::ServerAddress& named : noted_) {
    if (!is_fresh && !lists(servers, named.server)) servers.push_back(named);
  }
  std::ranges::sort(servers, {}, &protocol::ServerAddress::server);
  note_due_ = note_due_ || servers != noted_;
  noted_ = std::move(servers);
}

void RollCall::begin_term(Pool& pool, const Stamp& stamp) {
  stored_ = stamp.roll();
  doubt_ = stamp.doubt;
  rivalry_.note_election();
  start_ballot(pool);
}

void RollCall::start_ballot(Pool& pool) {
  term_ = pool.random() | 1;
  highest_generation_ = std::max(highest_generation_, latest_generation_in(stored_)) + 1;
  stored_.move_to_term(term_, highest_generation_);
  offered_ = {};
  step_ = Step::kBallotDue;
  step_since_ = pool.now;
  pool.catalog_checked = pool.awaits_init = pool.has_init = false;
  pool.recovery = {};
  pool.standstill = "a new leader is checking etcd against the servers";
}

void RollCall::remember(Server& server, Roll roll, Instant now, Pool* pool) {
  note_servers(server, roll);
  if (pool != nullptr && has_checked_catalog()) recover_quotas(*pool, roll);
  const bool has_followed = server.shown_roll.term == term_;
  server.shown_roll = {roll.term, roll.number,
                       roll.term == server.shown_roll.term ? server.shown_roll.term_since : now};
  highest_generation_ = std::max(highest_generation_, latest_generation_in(roll));
  // Another has led since, or etcd has forgotten one that did.
  const bool outranked = roll.term != term_ && latest_generation_in(roll) >= stored_.generation();
  const bool news = roll.number > heard_.number;
  if (news) heard_ = std::move(roll);
  if (pool == nullptr) return;
  const bool overlooked = news && has_checked_catalog() && heard_.number > stored_.number;
  if (outranked && has_followed) rivalry_.note_defection(pool->elected_at, now);
  if (!outranked && !overlooked) return;
  has_been_followed_ = true;
  start_ballot(*pool);
}

void RollCall::greet(Pool& pool, const Server& server) const {
  if (offered_.term != 0) pool.actions.send(server.link, offered_);
}

// A quota that has been set since stands. Only the rolls that have followed the recovery have its
// note.
void RollCall::recover_quotas(Pool& pool, const Roll& shown) const {
  if (quotas_after_ == 0 || shown.number <= quotas_after_ ||
      shown.note(Roll::Note::kQuotasAfter) == quotas_after_) {
    return;
  }
  for (const auto& [tenant, bytes] : Settings::of(shown).value_or(Settings{}).quotas) {
    if (pool.catalog.quotas().contains(tenant)) continue;
    pool.catalog.set_quota(tenant, bytes);
    pool.actions.events.push_back(
        fmt::format("a server has brought back the quota of tenant '{}'", tenant));
  }
}

void RollCall::tick(Pool& pool) {
  const std::size_t disputes = pool.disputed.heaps().size();
  if (pool.catalog_checked) {
    if (pool.now >= thaw_at_) {
      thaw_at_ = pool.now + kThawInterval;
      thaw_proven_heaps(catalog_check(pool));
    }
    for (const HeapId heap : pool.disputed.drop_unheld(pool.roster)) {
      pool.actions.events.push_back(
          fmt::format("no server that is left holds the disputed record of heap {}", hex_id(heap)));
    }
  }
  // Such a heap's record may have been kept from its servers.
  if (pool.disputed.heaps().size() != disputes) review_due_ = true;
  watch_dark_domains(pool);
  if (!pool.standstill.empty() && pool.now - std::max(step_since_, logged_at_) >= kLogInterval) {
    pool.actions.events.push_back(pool.standstill);
    logged_at_ = pool.now;
  }
  if (step_ == Step::kCheckingCatalog) {
    check_catalog(pool, true);
    pool.actions.awaits_init = step_ == Step::kCheckingCatalog && pool.awaits_init;
    pool.actions.doubt = pool.recovery.doubt;
  } else if (step_ == Step::kWitnessing && pool.now - step_since_ >= kWitnessesLateAfter) {
    const ServerList silent = awaited(pool);
    if (silent.empty()) return;
    pool.standstill = describe_wait("no record can change until more of these servers answer",
                                    silent, "server forget ID");
  }
  choice_due_ = true;
}

void RollCall::choose(Pool& pool) {
  ServerList chosen = choose_witnesses(pool.roster, witnesses_.present, term_);
  if (chosen.empty() || chosen == witnesses_.present) return;
  if (pool.awaits_init) return start_ballot(pool);
  witnesses_.former = std::exchange(witnesses_.present, std::move(chosen));
  witnesses_change_ = true;
}

void RollCall::check_catalog(Pool& pool, bool thorough) {
  if (!clears_doubts(pool, thorough)) {
    pool.awaits_init = pool.awaits_init && !thorough && pool.recovery.doubt == Doubt::kNone;
  } else if (clears_init(pool)) {
    end_check(pool);
  }
}

bool RollCall::clears_doubts(Pool& pool, bool thorough) {
  const CatalogCheck check = catalog_check(pool);
  Recovery& recovery = pool.recovery;
  if (check.is_etcd_behind() && std::exchange(doubt_, Doubt::kBehind) != Doubt::kBehind)
    doubt_due_ = true;
  if (thorough) recovery.missing = check.missing();
  if (thorough || doubt_ != Doubt::kNone) recovery.doubt = doubt_;
  const bool is_ordered = pool.now < recovery.ordered_until;
  if (thorough || !is_ordered) recovery.obstacle.clear();
  const bool rebuilds = is_ordered && check.etcd_went_back();
  if (!std::exchange(recovery.rebuilds, rebuilds) && rebuilds) {
    pool.disputed.clear();
    review_due_ = true;
  }
  if (rebuilds && thorough) replace_unseen_records(check);
  if (doubt_ == Doubt::kNone || is_ordered) {
    if (const std::optional<Wait> wait = check.reason_to_wait(thorough)) {
      pool.standstill = wait->reason;
      if (is_ordered && thorough) go_on_without(check, *wait);
      return false;
    }
    if (doubt_ != Doubt::kNone && check.looks_new() && !recovery.gives_up_missing) {
      pool.standstill = recovery.obstacle =
          "no server that is heard has a record of this pool; bring its earlier servers back, or "
          "give up every heap with `farheap pool recover --force`";
      return false;
    }
    if (is_ordered || !check.may_have_missed_a_rollback()) return true;
    recovery.doubt = Doubt::kWitnessesGone;
  }
  pool.standstill = describe_wait_for_recovery(recovery);
  return false;
}

bool RollCall::clears_init(Pool& pool) const {
  pool.has_init = pool.has_init || doubt_ != Doubt::kNone;
  pool.awaits_init = catalog_check(pool).looks_new() && !pool.has_init;
  // Once it has witnesses a pool no longer looks new. Until a server joins, it can have no heap.
  if (!pool.awaits_init || pool.roster.audible_count() == 0) return true;
  pool.standstill = kAwaitsInit;
  return false;
}

void RollCall::end_check(Pool& pool) {
  FARHEAP_CHECK(pool.now < pool.recovery.ordered_until ||
                (doubt_ == Doubt::kNone && !catalog_check(pool).may_have_missed_a_rollback()));
  pool.recovery = {.has_lost_records = doubt_ == Doubt::kBehind};  // Until they are all found.
  if (catalog_check(pool).last_roll_is_unpublished()) take_back_takeovers(pool, stored_);
  step_ = Step::kFirstRollDue;
  pool.sizes.learn_from(heard_);
  learn_dark_domains(pool, catalog_check(pool).newest());
  forget_again(pool.roster, catalog_check(pool).newest());
  pool.domain_limit_bytes = catalog_check(pool).newest().note(Roll::Note::kDomainLimit);
  pool.two_domain_limit_bytes = catalog_check(pool).newest().note(Roll::Note::kTwoDomainLimit);
  const CatalogCheck check = catalog_check(pool);
  // An old list would have the latest process end.
  pool.briefed_runs.learn_from(check.has_heard_last_published_roll() ? heard_ : Roll{},
                               pool.roster);
  pool.frozen = {};
  pool.frozen.learn_from(check.newest());
  quotas_after_ = check.newest().note(Roll::Note::kQuotasAfter);
  pool.versions_after = check.newest().note(kVersionsAfter);
  pool.catalog.note_withdrawn_version(check.newest().note(kWithdrawnVersion));
  if (doubt_ == Doubt::kNone) return;
  // A number of zero would be no note, and no roll with that number has a quota.
  const bool may_have_missed_rolls =
      check.may_have_missed_a_rollback() || check.is_behind_note() || check.looks_new();
  if (may_have_missed_rolls) quotas_after_ = std::max<std::uint64_t>(check.newest().number, 1);
  const bool is_behind = check.etcd_went_back() || check.is_behind_note();
  const bool matches = !is_behind || check.catalog_matches() || weed_catalog(check);
  if (is_behind) {
    pool.recovery.has_lost_records = !matches || check.is_behind_note();
    pool.actions.events.emplace_back(
        pool.recovery.has_lost_records ? "etcd had gone back, and no server has all that it lost"
                                       : "etcd had gone back, and has caught up with the servers");
  }
  // No server gives back the record of a removal, and the digest does not miss it.
  if (is_behind)
    pool.versions_after = std::max(pool.versions_after, pool.catalog.highest_withdrawn_version());
  // A lost version may return, and its number alone says that it is the older.
  if ((may_have_missed_rolls || !matches) && may_see_a_server_return(check))
    pool.versions_after = stored_.generation() * kVersionsInAGeneration;
  freeze_unproven_heaps(check, matches);
  if (!check.etcd_went_back()) return;
  if (const auto settings = Settings::of(heard_)) pool.catalog.restore(*settings);
}

bool RollCall::advance(Pool& pool) {
  if (step_ == Step::kCheckingCatalog) check_catalog(pool, false);
  if (step_ != Step::kWitnessing || !awaited(pool).empty())
    return std::exchange(review_due_, false);
  step_ = Step::kIdle;
  witnesses_change_ = !std::exchange(witnesses_.former, {}).empty();
  pool.standstill.clear();
  pool.catalog.publish_stored();
  return !std::exchange(pool.catalog_checked, true);
}

ServerList RollCall::awaited(Pool& pool) const {
  for (const ServerList* group : {&witnesses_.present, &witnesses_.former}) {
    keep_watching(pool, *group);
    Poll poll(pool.roster, *group, [&](const Server& server) {
      return server.shown_roll.term == term_ && server.shown_roll.number >= offered_.number;
    });
    if (!poll.half_of_the_living()) return std::move(poll.silent);
  }
  return {};
}

bool RollCall::accepts_writes() const { return step_ != Step::kWitnessing; }

std::optional<Stamp> RollCall::stamp(Pool& pool, bool has_writes) {
  // A repair can end before the next tick, and a healthy pool must count on no dead witness.
  if (step_ == Step::kIdle && (std::exchange(choice_due_, false) || witnesses_.present.empty() ||
                               !all_up(pool.roster, witnesses_.present))) {
    choose(pool);
  }
  if (step_ == Step::kBallotDue) {
    step_ = Step::kStoringBallot;
  } else if (step_ < Step::kStoringRoll && std::exchange(doubt_due_, false)) {
    return Stamp::of(stored_, doubt_);
  } else if (step_ == Step::kFirstRollDue && pool.catalog.all_taken()) {
    witnesses_ = Witnesses::of(catalog_check(pool).newest());
    // An init is in etcd, as those witnesses, before anyone is told that it has worked.
    if (pool.has_init && witnesses_.present.empty()) choose(pool);
    doubt_ = Doubt::kNone;
    draw_up(pool);
  } else if (step_ == Step::kIdle &&
             (has_writes || witnesses_change_ || pool.sizes.has_news() ||
              list_forgotten(pool.roster) != stored_.attached(Roll::kForgotten))) {
    draw_up(pool);
  } else {
    return std::nullopt;
  }
  return Stamp::of(stored_, doubt_);
}

void RollCall::draw_up(Pool& pool) {
  const std::uint64_t generation = stored_.generation();
  const Roll& newest = catalog_check(pool).newest();
  const bool heapless = !newest.has_had_heaps() && pool.catalog.digest() == 0 && noted_.empty();
  const bool blank = heapless && newest.number == 0 && pool.catalog.settings().empty();
  const std::uint64_t first = generation
                              << (heapless ? kHeaplessGenerationShift : Roll::kGenerationShift);
  const std::uint64_t number = blank ? 0 : std::max({stored_.number + 1, newest.number + 1, first});
  if (!heapless && membership_.identity().id == 0) membership_.propose(term_);
  // Any server can then tell a leader with an empty etcd whom to ask.
  for_every_server_ = !pool.catalog_checked || !stored_.has_had_heaps() ||
                      witnesses_.present != Witnesses::of(stored_).present;
  pool.has_witnesses = !witnesses_.present.empty();
  stored_ = witnesses_.roll();
  stored_.move_to_term(term_, generation);
  stored_.number = number;
  stored_.notes[Roll::Note::kDigest] = pool.catalog.digest();
  if (pool.domain_limit_bytes != 0)
    stored_.notes[Roll::Note::kDomainLimit] = pool.domain_limit_bytes;
  if (pool.two_domain_limit_bytes != 0)
    stored_.notes[Roll::Note::kTwoDomainLimit] = pool.two_domain_limit_bytes;
  if (const std::string forgotten = list_forgotten(pool.roster); !forgotten.empty()) {
    stored_.attach(Roll::kForgotten, forgotten);
  }
  if (quotas_after_ != 0) stored_.notes[Roll::Note::kQuotasAfter] = quotas_after_;
  if (pool.versions_after != 0) stored_.notes[kVersionsAfter] = pool.versions_after;
  if (const std::uint64_t withdrawn = pool.catalog.highest_withdrawn_version(); withdrawn != 0)
    stored_.notes[kWithdrawnVersion] = withdrawn;
  pool.frozen.attach_to(stored_);
  attach_dark_domains(pool, stored_);
  attach_unpublished_takeovers(pool, stored_);
  step_ = Step::kStoringRoll;
}

void RollCall::stored(Pool& pool) {
  if (step_ == Step::kStoringBallot) {
    rivalry_.note_stored_ballot();
    has_been_followed_ = false;
    offered_ = heard_;
    pool.term = term_;
    offered_.move_to_term(term_, stored_.generation());
    for_every_server_ = true;
    step_ = Step::kCheckingCatalog;
  } else if (step_ == Step::kStoringRoll) {
    const ServerList listed_before = std::exchange(offered_, stored_).servers;
    if (offered_.has_had_heaps()) {
      offered_.attach(Roll::kPool, protocol::encode(membership_.identity()));
    }
    list_holders(pool.roster, offered_);
    // Each server tries the others' addresses, and would go on failing at an old one.
    for_every_server_ = for_every_server_ || has_new_address(offered_.servers, listed_before);
    pool.catalog.settings().attach_to(offered_);
    pool.sizes.attach_to(offered_);
    pool.leftovers.update(pool.catalog, pool.roster, pool.now);
    pool.leftovers.attach_to(offered_);
    pool.briefed_runs.update(pool.roster);
    pool.briefed_runs.attach_to(offered_);
    step_ = Step::kWitnessing;
  } else {
    return;
  }
  step_since_ = pool.now;
  for (const auto& [id, server] : pool.roster.servers()) {
    if (for_every_server_ || lists(stored_.servers, id)) greet(pool, server);
  }
}

}  // namespace farheap::coordinator
