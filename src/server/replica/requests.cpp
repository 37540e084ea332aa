// How a replica answers each request on a stream. protocol/data_messages.hpp gives the rules.
#include <fmt/format.h>

#include <deque>
#include <type_traits>

#include "protocol/loan.hpp"
#include "protocol/safety_rules.hpp"
#include "server/replica/replica.hpp"
#include "server/replica/replies.hpp"

namespace farheap::server {
namespace {

using protocol::DataStatus;

/// Decoding a list takes several times its size in the frame, so a request's lists are limited.
constexpr std::uint32_t kMostSectionsOrKeys = 4096;
constexpr std::uint32_t kMostShards = 65536;
/// What a waiting agent call keeps for each key, besides the key.
constexpr std::size_t kBytesPerNamedKey = 64;
constexpr std::size_t kMostAwaitingFlash = 1024;
constexpr std::size_t kManyHeldReplies = 16384;
constexpr std::string_view kNoPlaceForReader =
    "it has as many readers as its capacity and its limit on open files allow";
/// An owner reports a server that has not welcomed it after 250 ms.
constexpr Duration kDeposedOwnerPatience = std::chrono::milliseconds(200);

template <class Request, class... Kind>
constexpr bool kIsOneOf = (std::is_same_v<Request, Kind> || ...);

template <class Request>
bool is_kind(std::uint8_t kind) {
  return kind == protocol::DataRequest::Body(Request{}).index();
}

/// Looks at the frame only as far as its list's length. `decode` finds anything else that is wrong.
bool has_overlong_list(std::string_view frame) {
  protocol::WireReader reader(frame);
  const auto skip = [&](auto... fields) { return (reader.get(fields) && ...); };
  const auto is_over = [&](std::uint32_t most) {
    std::uint32_t count = 0;
    return reader.get(count) && count > most;
  };
  std::uint8_t kind = 0;
  if (!skip(protocol::DataRequest{}.id) || !reader.get(kind)) return false;
  if (is_kind<protocol::Write>(kind)) return is_over(kMostSectionsOrKeys);
  if (is_kind<protocol::SaveNotice>(kind)) {
    return skip(protocol::SaveNotice{}.closed_by) && is_over(kMostShards);
  }
  const protocol::CallAgent call;
  return is_kind<protocol::CallAgent>(kind) &&
         skip(call.shard, call.container, call.agent, call.arguments) &&
         is_over(kMostSectionsOrKeys);
}

using Stretches = std::vector<ReadThrough::Stretch>;

ReadThrough::Stretch stretch_of_key(protocol::HeapId heap, protocol::ContainerId container,
                                    std::string_view key) {
  const std::uint64_t hash = protocol::key_hash(protocol::container_seed(heap, container), key);
  return {container, hash, hash == UINT64_MAX ? std::nullopt : std::optional(hash + 1)};
}

Stretches stretches_of(protocol::HeapId heap, const protocol::Read& read) {
  return {stretch_of_key(heap, read.container, read.key)};
}

Stretches stretches_of(protocol::HeapId /*heap*/, const protocol::Scan& scan) {
  return {{.container = scan.container, .from_hash = scan.from_hash, .one_page = true}};
}

Stretches stretches_of(protocol::HeapId /*heap*/, const protocol::Count& count) {
  return {{count.container}};
}

Stretches stretches_of(protocol::HeapId heap, const protocol::CallAgent& call) {
  if (call.keys.empty()) {
    return stretches_of(heap, protocol::Scan{call.shard, call.container, call.from_hash});
  }
  Stretches stretches;
  for (const std::string_view key : call.keys) {
    stretches.push_back(stretch_of_key(heap, call.container, key));
  }
  return stretches;
}

template <class Request>
constexpr bool kSkipsGate = kIsOneOf<Request, protocol::Read, protocol::Scan, protocol::Count,
                                     protocol::CallAgent, protocol::UrgentPing>;

template <class Request>
constexpr bool kIsForReaders =
    kIsOneOf<Request, protocol::Read, protocol::Scan, protocol::Count, protocol::CallAgent,
             protocol::Mend, protocol::Ping, protocol::UrgentPing>;

bool skips_gate(const protocol::DataRequest& request) {
  return std::visit([]<class Request>(const Request& /*body*/) { return kSkipsGate<Request>; },
                    request.body);
}

/// Whether every member lacks saved writes that an ousted copy may yet bring.
bool awaits_saved_writes(const protocol::HeapRecord& record, protocol::ShardIndex index) {
  return !record.removed && readable_members(record.shards[index]).empty() &&
         record.shards[index].has_earliest_writes();
}

}  // namespace

void Replica::on_frame(ConnectionId connection, std::string_view frame) {
  if (frame.size() <= kLargeBufferBytes) return take_frame(connection, frame);
  const auto bytes = static_cast<std::int64_t>(frame.size());
  holdings_.ledger().expect(bytes);
  take_frame(connection, frame);
  lane_.quiesce();  // Frees the value that it replaced.
  holdings_.ledger().expect(-bytes);
}

void Replica::take_frame(ConnectionId connection, std::string_view frame,
                         const std::optional<Pulled>& pulled) {
  const auto peer = peers_.find(connection);
  if (peer == peers_.end()) {
    if (filler_.on_frame(connection, frame) || releaser_.on_frame(connection, frame) ||
        comparer_.on_frame(connection, frame))
      return;
    if (read_through_.on_frame(connection, frame)) resume_reads();
    return;
  }
  if (peer->second.lifeline) return;  // An unread answer would turn its close into a reset.
  const auto request =
      has_overlong_list(frame) ? std::nullopt : protocol::decode<protocol::DataRequest>(frame);
  // While the disk is stuck, every answer is kept.
  if (!request || (gate_.held_count() > kManyHeldReplies && !budget_.has_room())) {
    expel(connection);
    return;
  }
  const Call call{connection, peer->second, request->id,
                  frame,      pulled,       peer->second.owner.heap && skips_gate(*request)};
  if (readers_.has(connection)) return serve_reader(call, *request);
  std::visit([&](const auto& body) { dispatch(call, body); }, request->body);
}

void Replica::serve_reader(const Call& call, const protocol::DataRequest& request) {
  SnapshotReaders::Answer answer = readers_.serve(call.connection, request);
  if (auto* job = std::get_if<std::unique_ptr<Job>>(&answer)) return enqueue(call, std::move(*job));
  send(call.connection, std::move(std::get<std::string>(answer)));
}

/// Checks that the peer may make this kind of request, so that each `serve` can rely on it.
template <class Request>
void Replica::dispatch(const Call& call, const Request& request) {
  const Owner& owner = call.peer.owner;
  DataStatus status = DataStatus::kOk;
  if (owner.heap && !owner.heap->is_owner(owner.epoch)) {
    status = DataStatus::kFenced;
  } else if (owner.only_reads && !kIsForReaders<Request>) {
    status = DataStatus::kDenied;
  } else if constexpr (kIsOneOf<Request, protocol::Pull, protocol::PullStretch, protocol::AskState,
                                protocol::PullTail, protocol::PullUnchecked, protocol::PullNewer>) {
    if (!call.peer.is_server) status = DataStatus::kDenied;
  } else if constexpr (!std::is_same_v<Request, protocol::Hello> &&
                       !std::is_same_v<Request, protocol::Ping>) {
    if (!owner.heap) {
      // A request may follow a greeting that was answered "behind".
      status = call.peer.is_server ? DataStatus::kDenied : DataStatus::kBehind;
    } else if constexpr (requires { request.shard; }) {
      if (request.shard >= owner.heap->shard_count()) status = DataStatus::kBadRequest;
    }
  }
  if (status != DataStatus::kOk) {
    refuse(call, status);
    return;
  }
  if (owner.heap) owner.heap->note_owner_activity();
  if constexpr (requires { stretches_of(0, request); }) {
    if (pull_first(call, request)) return resume_reads();
    std::is_same_v<Request, protocol::Read> ? owner.heap->count_reads(1) : owner.heap->count_page();
  }
  if constexpr (kIsOneOf<Request, protocol::Freeze, protocol::Thaw, protocol::ReleaseShard>) {
    refuse(call, DataStatus::kDenied);  // They are a reader's.
  } else {
    serve(call, request);
  }
}

template <class Request>
bool Replica::pull_first(const Call& call, const Request& request) {
  const std::shared_ptr<HeapCopy>& heap = call.peer.owner.heap;
  return !call.pulled && heap->shard(request.shard).readable() == nullptr &&
         read_through_.begin({call.connection, call.id, std::string(call.frame)}, heap,
                             request.shard, stretches_of(heap->id(), request));
}

void Replica::resume_reads() {
  for (const ReadThrough::Request& read : read_through_.take_ended()) {
    const auto peer = peers_.find(read.connection);
    if (peer == peers_.end()) continue;
    if (read.pulled) {
      take_frame(read.connection, read.frame, read.pulled);
    } else {
      refuse(
          {.connection = read.connection, .peer = peer->second, .id = read.id, .skips_gate = true},
          DataStatus::kNotServed);
    }
  }
}

void Replica::await_flash(const Call& call) {
  if (lane_.is_flash_stalled()) return refuse(call, DataStatus::kNotServed);
  if (awaiting_flash_.size() == kMostAwaitingFlash) return refuse(call, DataStatus::kNoSpace);
  awaiting_flash_.push_back({call.connection, call.id, std::string(call.frame), call.pulled});
}

bool Replica::resume_after_flash() {
  const std::uint64_t progress = lane_.flash()->reader.progress();
  if (std::exchange(flash_progress_, progress) == progress || awaiting_flash_.empty()) return false;
  for (const ReadThrough::Request& request : std::exchange(awaiting_flash_, {})) {
    if (peers_.contains(request.connection))
      take_frame(request.connection, request.frame, request.pulled);
    outputs_.serve_reads();
  }
  return true;
}

void Replica::serve(const Call& call, const protocol::Hello& hello) {
  if (hello.version < protocol::kOldestDataProtocolVersion ||
      hello.version > protocol::kDataProtocolVersion) {
    refuse(call, DataStatus::kBadVersion,
           fmt::format("the server speaks data protocol {} and its peer {}: upgrade the older one",
                       protocol::kDataProtocolVersion, hello.version));
  } else if (hello.server != holdings_.self()) {
    refuse(call, DataStatus::kWrongServer);
  } else if (call.peer.owner.heap || call.peer.is_server) {
    refuse(call, DataStatus::kBadRequest, "the connection has been greeted already");
  } else if (hello.owner_epoch == 0 && hello.owner_token == protocol::kReadersToken) {
    const DataStatus status = readers_.greet(call.connection, call.peer.identity, hello.heap);
    if (status == DataStatus::kOk) outputs_.mark_irreplaceable(call.connection);
    status == DataStatus::kOk ? reply(call, protocol::Acknowledged{}) : refuse(call, status);
  } else if (hello.owner_epoch == 0 && hello.owner_token != 0) {
    const DataStatus status = greet_lifeline(call.peer, hello);
    status == DataStatus::kOk ? reply(call, protocol::Acknowledged{}) : refuse(call, status);
  } else if (hello.owner_epoch == 0) {
    call.peer.is_server = call.peer.identity.is_pool();
    // This shows a coordinator whether a proxy stands between them, and which process this is.
    const auto answer = protocol::Welcome::for_node(call.peer.seen, holdings_.run());
    call.peer.is_server ? reply(call, answer) : refuse(call, DataStatus::kDenied);
  } else if (const DataStatus status = greet_owner(call.peer, hello); status != DataStatus::kOk) {
    if (status == DataStatus::kBehind) want_record(hello.heap);
    refuse(call, status, status == DataStatus::kNoSpace ? kNoPlaceForReader : "");
  } else if (!call.peer.owner.only_reads && call.peer.owner.heap->has_deposed_owner()) {
    held_greetings_.push_back({call.connection, call.id, now_ + kDeposedOwnerPatience});
  } else {
    welcome(call);
  }
}

void Replica::welcome(const Call& call) {
  const Owner& owner = call.peer.owner;
  reply(call, protocol::Welcome{outputs_.open_channels(call.connection, owner),
                                owner.heap->save_notice()});
}

DataStatus Replica::greet_owner(Peer& peer, const protocol::Hello& hello) {
  std::shared_ptr<HeapCopy> heap = holdings_.find(hello.heap);
  if (!heap) return DataStatus::kBehind;
  // With no token, only a published heap connects.
  const bool only_reads = hello.owner_token == 0;
  if (only_reads ? !peer.identity.may_read_published(heap->tenant())
                 : !peer.identity.may_act_for(heap->tenant()))
    return DataStatus::kDenied;
  const DataStatus status = heap->connect_owner(hello);
  if (status != DataStatus::kOk) return status;
  if (only_reads) {
    peer.readers_place = holdings_.reader_places().take(hello.heap, budget_.room_to_hold() < 0);
    if (!peer.readers_place) return DataStatus::kNoSpace;
  }
  heap->note_owner_activity();
  peer.owner = {std::move(heap), hello.owner_epoch, only_reads};
  return status;
}

DataStatus Replica::greet_lifeline(Peer& peer, const protocol::Hello& hello) {
  const std::shared_ptr<HeapCopy> heap = holdings_.find(hello.heap);
  if (!heap) return DataStatus::kBehind;
  if (!peer.identity.may_act_for(heap->tenant())) return DataStatus::kDenied;
  if (!heap->begin_lifeline(hello.owner_token)) return DataStatus::kFenced;
  peer.lifeline = hello;
  return DataStatus::kOk;
}

void Replica::serve(const Call& call, const protocol::Ping& /*ping*/) {
  reply(call, protocol::Acknowledged{});
}

void Replica::serve(const Call& call, const protocol::UrgentPing& /*ping*/) {
  reply(call, protocol::Acknowledged{});
}

void Replica::serve(const Call& call, const protocol::SaveNotice& save_notice) {
  HeapCopy& heap = *call.peer.owner.heap;
  if (save_notice.saved_below_epoch.size() != heap.shard_count()) {
    refuse(call, DataStatus::kBadRequest);
    return;
  }
  heap.keep(save_notice);
  reply(call, protocol::Acknowledged{});
}

void Replica::serve(const Call& call, const protocol::Write& write) {
  const Owner& owner = call.peer.owner;
  protocol::Written written = writer_.apply(owner, write);
  for (std::size_t i = 0; i < write.sections.size(); ++i) {
    if (written.sections[i] == DataStatus::kBehind) want_record(owner.heap->id());
    hand_over_record(call, written.sections[i]);
    if (write.sections[i].shard < owner.heap->shard_count()) {
      upkeep_.offer(owner.heap, write.sections[i].shard);
    }
  }
  reply(call, std::move(written));
  upkeep_.keep_pace(lane_, outputs_, writer_.erasures());
  if (checkpointer_) checkpointer_->keep_pace(call.frame.size());
}

void Replica::serve(const Call& call, const protocol::AskCredit& request) {
  const auto grant = call.peer.owner.heap->ask_credit(call.peer.owner.epoch, request);
  if (!grant) {
    refuse(call, DataStatus::kFenced);
    return;
  }
  if (grant->balance.credit_bytes < request.needed_bytes) outputs_.report_soon();
  reply(call, *grant);
}

void Replica::serve(const Call& call, const protocol::ClaimCredit& claim) {
  if (claim.bytes >= protocol::kLoanMark) {
    const Owner& owner = call.peer.owner;
    const auto answer = owner.heap->lend(owner.epoch, claim.bytes - protocol::kLoanMark, now_);
    if (!answer) return refuse(call, DataStatus::kFenced);
    if (const auto* wait = std::get_if<protocol::LoanWait>(&*answer))
      return refuse(call, DataStatus::kNoSpace, protocol::encode(*wait));
    outputs_.report_soon();
    return reply(call, std::get<protocol::CreditGrant>(*answer));
  }
  if (!call.peer.owner.heap->claim_credit(call.peer.owner.epoch, claim.bytes)) {
    refuse(call, DataStatus::kFenced);
    return;
  }
  outputs_.report_soon();
  reply(call, protocol::Acknowledged{});
}

void Replica::serve(const Call& call, const protocol::Read& read) {
  const Owner& owner = call.peer.owner;
  const std::uint64_t hash =
      protocol::key_hash(protocol::container_seed(owner.heap->id(), read.container), read.key);
  auto [status, table] = find_readable(owner, read.shard, read.container, call.pulled);
  if (protocol::shard_of(hash, owner.heap->shard_count()) != read.shard) {
    status = DataStatus::kBadRequest;
  }
  if (status == DataStatus::kOk && !budget_.has_room(2 * kPageBytes)) status = DataStatus::kNoSpace;
  if (status != DataStatus::kOk) {
    refuse(call, status);
    return;
  }
  // A stray fails the owner's checksum.
  const Object* object = table != nullptr ? find_to_read(lane_, *table, hash, read.key) : nullptr;
  if (object != nullptr) {
    object = lane_.load(*object, Access::kAlone);
    if (object == nullptr) return await_flash(call);
  }
  counts_.objects_read.add(1);
  if (!owner.heap->is_owner(owner.epoch)) {
    refuse(call, DataStatus::kFenced);
  } else if (object != nullptr && object->erased() && object->key() != read.key) {
    reply(call, protocol::ReadResult{protocol::StoredObject{.container = read.container,
                                                            .version = object->version(),
                                                            .checksum = stand_in_checksum(hash),
                                                            .key = read.key}});
  } else if (object == nullptr || object->erased()) {
    reply(call, protocol::ReadResult{});
  } else {
    send(call.connection,
         encode_found(call.id, read.container, *object, holdings_.store().pages()));
  }
}

void Replica::serve(const Call& call, const protocol::Mend& mend) {
  if (call.peer.identity.only_reads) return mend_from_other_copies(call, mend);
  const Owner& owner = call.peer.owner;
  WriteRun run(lane_, budget_, outputs_);
  if (!run.add(*owner.heap, mend.shard, write_of(mend.object))) {
    refuse(call, DataStatus::kBadRequest);
    return;
  }
  const ContainerWrite& sound = run.prepare().front();
  const Applied applied =
      run.room().for_any ? owner.heap->shard(mend.shard).mend(lane_, owner.epoch, mend.as_of, sound)
                         : Applied{DataStatus::kNoSpace};
  run.clear();
  owner.heap->book_change(applied.growth_bytes);
  counts_.mend_requests.add(1);
  upkeep_.offer(owner.heap, mend.shard);
  applied.status == DataStatus::kOk ? reply(call, protocol::Acknowledged{})
                                    : refuse(call, applied.status);
}

// The peer is believed in nothing: this server finds the damage, and fetches what replaces it.
void Replica::mend_from_other_copies(const Call& call, const protocol::Mend& mend) {
  const std::shared_ptr<HeapCopy>& heap = call.peer.owner.heap;
  const protocol::ContainerId container = mend.object.container;
  const std::uint64_t hash =
      protocol::key_hash(protocol::container_seed(heap->id(), container), mend.object.key);
  if (protocol::shard_of(hash, heap->shard_count()) != mend.shard)
    return refuse(call, DataStatus::kBadRequest);
  ShardCopy& shard = heap->shard(mend.shard);
  if (std::deque<Damage> damage = shard.find_damage(container, hash); !damage.empty()) {
    counts_.mend_requests.add(1);
    filler_.mend(heap, mend.shard, shard.progress().generation, std::move(damage));
  }
  reply(call, protocol::Acknowledged{});
}

void Replica::serve(const Call& call, const protocol::Scan& scan) {
  enqueue(call, make_scan_job(lane_, call.id, call.peer.owner, scan, call.pulled, page_bytes_));
}

void Replica::serve(const Call& call, const protocol::Count& count) {
  const auto [status, table] =
      find_readable(call.peer.owner, count.shard, count.container, call.pulled);
  if (status != DataStatus::kOk) {
    refuse(call, status);
    return;
  }
  if (table != nullptr && table->has_had_strays()) {
    enqueue(call, make_count_job(lane_, call.id, call.peer.owner, count, call.pulled));
    return;
  }
  reply(call, protocol::CountResult{table != nullptr ? table->live_count() : 0});
}

void Replica::serve(const Call& call, const protocol::CallAgent& request) {
  const std::size_t key_bytes = request.keys.size() * kBytesPerNamedKey;
  if (!budget_.has_room(call.frame.size() + key_bytes)) {
    refuse(call, DataStatus::kNoSpace);
    return;
  }
  enqueue(call, make_agent_job(lane_, call.id, call.peer.owner, request, call.pulled, agents_),
          key_bytes, agents_.is_launched(request.agent));
}

void Replica::serve(const Call& call, const protocol::ReadTail& request) {
  const Owner& owner = call.peer.owner;
  ShardCopy& shard = owner.heap->shard(request.shard);
  if (!budget_.has_room(PageEncoder::memory_for(page_bytes_))) {
    refuse(call, DataStatus::kNoSpace);
    return;
  }
  const ShardCopy::Progress progress = shard.progress();
  PageEncoder page = PageEncoder::object_page(holdings_.store().pages(), call.id, progress.saved);
  std::optional<std::uint64_t> cursor = request.cursor & ~protocol::ReadTail::kWeighsView;
  const bool weighs_view = cursor != request.cursor;
  bool is_out_of_view = false;
  LoadedRun run(lane_);
  const DataStatus status = shard.read_tail(
      lane_, {owner.epoch, request.shard_epoch}, cursor,
      [&](protocol::ContainerId container, const Object& object, protocol::Version version) {
        const Object* loaded = page.holds(page_bytes_) ? nullptr : run.load(object);
        if (loaded == nullptr) return false;
        page.add_stored(container, *loaded, version);
        is_out_of_view = is_out_of_view || version.owner_epoch < progress.first_owner_in_view;
        return true;
      });
  if (status == DataStatus::kBehind) want_record(owner.heap->id());
  if (status != DataStatus::kOk) {
    refuse(call, status);
    return;
  }
  if (run.is_blocked()) return await_flash(call);
  if (is_out_of_view && !weighs_view && awaits_saved_writes(*owner.heap->record(), request.shard))
    return refuse(call, DataStatus::kNotServed, protocol::ReadTail::kOutOfView);
  send(call.connection, page.finish(cursor, progress.first_owner_in_view));
}

std::shared_ptr<HeapCopy> Replica::admit_pull(const Call& call, const protocol::Pull& pull,
                                              bool may_be_unchecked) {
  call.peer.has_pulled = true;
  std::shared_ptr<HeapCopy> heap = holdings_.find(pull.heap);
  if (heap && pull.shard >= heap->shard_count()) {
    refuse(call, DataStatus::kNotServed);
    return nullptr;
  }
  if (heap && !may_be_unchecked && heap->shard(pull.shard).standing() == Standing::kRestored) {
    refuse(call, DataStatus::kNotServed, protocol::PullUnchecked::kOffer);
    return nullptr;
  }
  if (!heap || heap->shard(pull.shard).progress().epoch < pull.shard_epoch) {
    want_record(pull.heap);
    refuse(call, DataStatus::kBehind);
    return nullptr;
  }
  return heap;
}

std::shared_ptr<HeapCopy> Replica::admit_comparison(const Call& call,
                                                    const protocol::AskState& request) {
  std::shared_ptr<HeapCopy> heap = holdings_.find(request.heap);
  ShardCopy* shard =
      heap && request.shard < heap->shard_count() ? &heap->shard(request.shard) : nullptr;
  const protocol::Epoch epoch = shard != nullptr ? shard->progress().epoch : 0;
  if (shard == nullptr || epoch < request.shard_epoch) {
    want_record(request.heap);
    refuse(call, DataStatus::kBehind);
  } else if (epoch > request.shard_epoch) {
    refuse(call, DataStatus::kStale);
  } else if (shard->held() == nullptr) {
    refuse(call, DataStatus::kNotServed);
  } else {
    return heap;
  }
  return nullptr;
}

void Replica::serve(const Call& call, const protocol::AskState& request) {
  if (const auto heap = admit_comparison(call, request))
    reply(call, heap->shard(request.shard).state());
}

void Replica::serve(const Call& call, const protocol::PullTail& pull) {
  const auto heap = admit_comparison(call, pull.copy);
  if (!heap) return;
  if (!budget_.has_room(PageEncoder::memory_for(page_bytes_)))
    return refuse(call, DataStatus::kNoSpace);
  PageEncoder page = PageEncoder::object_page(holdings_.store().pages(), call.id, {});
  std::optional<std::uint64_t> cursor = pull.cursor;
  LoadedRun run(lane_);
  heap->shard(pull.copy.shard)
      .read_newer(lane_, pull.above, cursor,
                  [&](protocol::ContainerId container, const Object& object) {
                    const Object* loaded = page.holds(page_bytes_) ? nullptr : run.load(object);
                    if (loaded != nullptr) page.add_stored(container, *loaded);
                    return loaded != nullptr;
                  });
  if (run.is_blocked()) return await_flash(call);
  send(call.connection, page.finish(cursor, protocol::ContainerId{0}));
}

void Replica::serve(const Call& call, const protocol::Pull& pull) {
  if (std::shared_ptr<HeapCopy> heap = admit_pull(call, pull)) {
    enqueue(call,
            make_pull_job(holdings_, lane_, outputs_, call.id, std::move(heap), pull, page_bytes_));
  }
}

void Replica::serve(const Call& call, const protocol::PullNewer& pull) {
  std::shared_ptr<HeapCopy> heap = admit_pull(call, pull.from);
  if (!heap) return;
  auto job = make_pull_job(holdings_, lane_, outputs_, call.id, std::move(heap), pull, page_bytes_);
  job ? enqueue(call, std::move(job)) : refuse(call, DataStatus::kStale);
}

void Replica::serve(const Call& call, const protocol::PullStretch& pull, bool may_be_unchecked) {
  std::shared_ptr<HeapCopy> heap = admit_pull(call, pull.from, may_be_unchecked);
  if (!heap) return;
  if (pull.until_hash && *pull.until_hash < pull.from.from_hash) {
    refuse(call, DataStatus::kBadRequest);
  } else if (auto job = make_pull_job(holdings_, lane_, outputs_, call.id, std::move(heap), pull,
                                      page_bytes_)) {
    enqueue(call, std::move(job));
  } else {
    refuse(call, DataStatus::kStale);
  }
}

}  // namespace farheap::server
