#include "server/replica/heap_copy.hpp"

#include <algorithm>
#include <mutex>
#include <optional>
#include <utility>

#include "base/check.hpp"
#include "base/crc32c.hpp"
#include "protocol/journal_footprint.hpp"
#include "protocol/published_heap.hpp"
#include "protocol/sealed_heap.hpp"

namespace farheap::server {

using protocol::DataStatus;

namespace {

/// Empty if the message is sound as it is. Damage that is beyond correction ends the server.
template <class Message>
std::optional<Message> corrected(const Message& message, std::uint32_t& checksum) {
  std::string encoded = protocol::encode(message);
  if (crc32c(encoded) == checksum) return std::nullopt;
  FARHEAP_CHECK(check_or_correct(encoded, checksum));
  std::optional<Message> sound = protocol::decode<Message>(encoded);
  FARHEAP_CHECK(sound.has_value());
  return sound;
}

}  // namespace

HeapCopy::HeapCopy(Store& store, Ledger& ledger, const protocol::HeapRecord& first)
    : id_(first.heap),
      shards_(first.shards.size()),
      ledger_(ledger),
      store_(store),
      charge_(store.budget().charge_lasting(bare_bytes(first.shards.size()))),
      account_(ledger.open(first.tenant, first.heap)),
      bequest_(ledger.open(first.tenant, 0)),
      record_(std::make_shared<protocol::HeapRecord>()),
      record_checksum_(crc32c(protocol::encode(*record_))),
      notice_checksum_(crc32c(protocol::encode(save_notice_))) {
  const auto count = static_cast<std::uint32_t>(first.shards.size());
  for (protocol::ShardIndex index = 0; index < count; ++index) {
    shards_[index].emplace(store, ledger.refused_bytes(), id_, index,
                           HashRange::of_shard(index, count));
  }
}

std::size_t HeapCopy::bare_bytes(std::size_t shard_count) {
  // Each shard's part of the record, of the last report and of the save notice.
  constexpr std::size_t kListedBytes = 192;
  constexpr std::size_t kRecordBytes = 2048;
  return sizeof(HeapCopy) + kRecordBytes +
         (shard_count * (sizeof(std::optional<ShardCopy>) + sizeof(TableMap) + kListedBytes));
}

void HeapCopy::log_to(Log& log) {
  log_ = &log;
  for (protocol::ShardIndex index = 0; index < shard_count(); ++index) shard(index).log_to(log);
}

void HeapCopy::restore(Lane& lane, const protocol::HeapRecord& record, protocol::ServerId self) {
  std::vector<protocol::Epoch> followed;
  for (protocol::ShardIndex index = 0; index < shard_count(); ++index) {
    followed.push_back(shard(index).end_restoring().value_or(record.epoch));
    book_change(static_cast<std::int64_t>(shard(index).bytes()));
  }
  adopt(lane, record, self, followed, DiskDoubt::kMayBeOld);
}

void HeapCopy::adopt(Lane& lane, const protocol::HeapRecord& record, protocol::ServerId self,
                     DiskDoubt doubt) {
  adopt(lane, record, self, std::vector<protocol::Epoch>(shard_count(), this->record()->epoch),
        doubt);
}

void HeapCopy::adopt(Lane& lane, const protocol::HeapRecord& record, protocol::ServerId self,
                     const std::vector<protocol::Epoch>& previous, DiskDoubt doubt) {
  auto adopted = std::make_shared<const protocol::HeapRecord>(record);
  std::string encoded = protocol::encode(record);
  const std::uint32_t checksum = crc32c(encoded);
  const Log::Together together(log_);
  // A new owner's greeting waits for this lock, and so finds every shard fenced.
  const std::lock_guard hold(lock_);
  FARHEAP_CHECK(record.heap == id_ && record.epoch > record_->epoch);
  // This comes first, so that whoever sees any effect of the record waits for all of them.
  if (log_ != nullptr) log_->keep(Log::Kind::kRecord, id_, std::move(encoded));
  const protocol::Epoch owner_epoch = record.removed ? 0 : record.owner_epoch;
  if (const protocol::Epoch former = owner_epoch_.exchange(owner_epoch); former != owner_epoch) {
    if (owner_connections_ > 0) {
      deposed_epoch_ = former;
      deposed_connections_ = std::exchange(owner_connections_, 0);
    }
    if (owner_epoch != 0 && !protocol::is_published(record) && has_journal()) {
      ledger_.pass_on_credit(account_, bequest_);
      has_bequest_ = true;
    }
    ledger_.cancel_credit(account_);
  }
  std::int64_t growth_bytes = 0;
  const protocol::Shard none;
  for (protocol::ShardIndex index = 0; index < shard_count(); ++index) {
    growth_bytes +=
        shard(index).adopt(lane, record.removed ? none : record.shards[index],
                           {record.epoch, previous[index], owner_epoch, doubt != DiskDoubt::kNone,
                            doubt == DiskDoubt::kMayLackRecords},
                           self);
  }
  if (growth_bytes < 0 && !record.removed) {
    ledger_.drop(account_, -growth_bytes);
  } else {
    ledger_.adjust(account_, growth_bytes);
  }
  is_member_ = std::ranges::any_of(record.shards, [&](const protocol::Shard& each) {
    return each.find_member(self) != nullptr;
  });
  record_ = std::move(adopted);
  record_checksum_ = checksum;
  cancel_unusable_credit();
  reserve_for_owner();
  changed_ = true;
}

std::shared_ptr<const protocol::HeapRecord> HeapCopy::record() const {
  const std::lock_guard hold(lock_);
  if (auto sound = corrected(*record_, record_checksum_))
    record_ = std::make_shared<const protocol::HeapRecord>(std::move(*sound));
  return record_;
}

void HeapCopy::keep(const protocol::SaveNotice& save_notice) {
  const std::lock_guard hold(lock_);
  save_notice_ = save_notice;
  std::string encoded = protocol::encode(save_notice);
  notice_checksum_ = crc32c(encoded);
  if (log_ != nullptr) log_->keep(Log::Kind::kNotice, id_, std::move(encoded));
}

protocol::SaveNotice HeapCopy::save_notice() const {
  const std::lock_guard hold(lock_);
  if (auto sound = corrected(save_notice_, notice_checksum_)) save_notice_ = std::move(*sound);
  return save_notice_;
}

bool HeapCopy::holds_any() const {
  return std::ranges::any_of(shards_, [](const auto& shard) { return shard->held() != nullptr; });
}

bool HeapCopy::answers_for_any() const {
  return holds_any() || std::ranges::any_of(shards_, [](auto& shard) {
           return shard->standing() == Standing::kMissing;
         });
}

DataStatus HeapCopy::connect_owner(const protocol::Hello& hello) {
  static_assert(protocol::kSealedOwnerEpoch <= Object::kMaxOwnerEpoch);
  const std::lock_guard hold(lock_);
  if (record_->removed || protocol::is_sealed(*record_)) return DataStatus::kFenced;
  if (hello.owner_epoch > record_->owner_epoch) return DataStatus::kBehind;
  if (hello.owner_epoch == record_->owner_epoch && protocol::is_published(*record_))
    return hello.owner_token == 0 ? DataStatus::kOk : DataStatus::kFenced;
  if (hello.owner_epoch < record_->owner_epoch || hello.owner_token != record_->owner_token ||
      hello.owner_token == 0) {
    return DataStatus::kFenced;
  }
  ++owner_connections_;
  reserve_for_owner();
  changed_ = true;
  return DataStatus::kOk;
}

bool HeapCopy::disconnect_owner(protocol::Epoch owner_epoch) {
  const std::lock_guard hold(lock_);
  if (owner_epoch == deposed_epoch_ && deposed_connections_ > 0) --deposed_connections_;
  if (!is_owner(owner_epoch)) return false;
  FARHEAP_CHECK(owner_connections_ > 0);
  ledger_.leave_loan_line(account_);
  if (--owner_connections_ > 0) return false;
  reserve_for_owner();
  for (protocol::ShardIndex index = 0; index < shard_count(); ++index)
    shard(index).note_owner_gone();
  cancel_unusable_credit();
  changed_ = true;
  return true;
}

bool HeapCopy::begin_lifeline(std::uint64_t owner_token) {
  const std::lock_guard hold(lock_);
  if (owner_token != record_->owner_token) return false;
  ended_owner_ = 0;
  changed_ = true;
  return true;
}

bool HeapCopy::end_lifeline(std::uint64_t owner_token) {
  const std::lock_guard hold(lock_);
  if (owner_token != record_->owner_token) return false;
  ended_owner_ = owner_token;
  changed_ = true;
  return true;
}

void HeapCopy::note_owners_end() {
  const std::lock_guard hold(lock_);
  cancel_unusable_credit();
  changed_ = true;
}

// An owner that is cut off goes on spending, so a broken link alone cancels nothing.
void HeapCopy::cancel_unusable_credit() {
  // The next owner needs a journal's credit to redo it.
  if (owner_connections_ == 0 &&
      (record_->owner_token == 0 || !is_member_ ||
       (ledger_.has_ended(account_, record_->owner_epoch) && !has_journal()))) {
    ledger_.cancel_credit(account_);
  }
  if (has_bequest_ && !(is_member_ && has_journal())) {
    ledger_.cancel_credit(bequest_);
    has_bequest_ = false;
    changed_ = true;
  }
}

bool HeapCopy::has_journal() const {
  return std::ranges::any_of(shards_, [](const auto& shard) {
    const TableMap* tables = shard->held();
    const Table* pieces = tables != nullptr ? tables->find(protocol::kJournalContainer) : nullptr;
    return pieces != nullptr && pieces->live_count() != 0;
  });
}

void HeapCopy::reserve_for_owner() {
  const std::int64_t bytes = owner_connections_ == 0 && holds_any() ? kConnectionBytes : 0;
  ledger_.reserve(bytes - std::exchange(reserved_bytes_, bytes));
}

bool HeapCopy::has_deposed_owner() const {
  const std::lock_guard hold(lock_);
  return deposed_connections_ > 0;
}

void HeapCopy::give_up_on_deposed_owner() {
  const std::lock_guard hold(lock_);
  deposed_connections_ = 0;
}

std::optional<protocol::CreditGrant> HeapCopy::ask_credit(protocol::Epoch owner_epoch,
                                                          const protocol::AskCredit& request) {
  const std::lock_guard hold(lock_);
  if (!is_owner(owner_epoch)) return std::nullopt;
  changed_ = true;
  return ledger_.ask(account_, request);
}

bool HeapCopy::claim_credit(protocol::Epoch owner_epoch, std::uint64_t bytes) {
  const std::lock_guard hold(lock_);
  if (!is_owner(owner_epoch)) return false;
  changed_ = true;
  ledger_.claim(account_, bytes);
  return true;
}

std::optional<LoanAnswer> HeapCopy::lend(protocol::Epoch owner_epoch, std::uint64_t bytes,
                                         Instant now) {
  const std::lock_guard hold(lock_);
  if (!is_owner(owner_epoch)) return std::nullopt;
  changed_ = true;
  return ledger_.lend(account_, bytes, now);
}

protocol::Balance HeapCopy::book_writes(protocol::Epoch owner_epoch, std::int64_t growth_bytes,
                                        std::int64_t price_bytes) {
  const std::lock_guard hold(lock_);
  if (growth_bytes != 0) changed_ = true;
  if (has_bequest_) [[unlikely]] {
    const auto credit = static_cast<std::int64_t>(ledger_.balance(bequest_).credit_bytes);
    const std::int64_t paid = std::clamp<std::int64_t>(growth_bytes, 0, credit);
    ledger_.adjust(account_, paid);
    ledger_.ask(bequest_, {.wanted_bytes = static_cast<std::uint64_t>(credit - paid)});
    growth_bytes -= paid;
    cancel_unusable_credit();
  }
  if (is_owner(owner_epoch)) return ledger_.spend(account_, growth_bytes, price_bytes);
  ledger_.adjust(account_, growth_bytes);
  return {};
}

void HeapCopy::book_change(std::int64_t growth_bytes) {
  ledger_.adjust(account_, growth_bytes);
  changed_ = true;
}

void HeapCopy::erase(Lane& lane, protocol::ShardIndex index) {
  ledger_.drop(account_, -shard(index).erase(lane));
  changed_ = true;
}

protocol::HeapReport HeapCopy::report() const {
  std::unique_lock hold(lock_);
  protocol::HeapReport report{.heap = id_,
                              .epoch = record_->epoch,
                              .record = record_->id,
                              .credit_bytes = ledger_.balance(account_).credit_bytes +
                                              ledger_.balance(bequest_).credit_bytes,
                              .owner_connected = owner_connections_ > 0,
                              .ended_owner = ended_owner_};
  hold.unlock();
  for (protocol::ShardIndex index = 0; index < shard_count(); ++index) {
    if (shard(index).held() != nullptr) report.shards.push_back({index, shard(index).bytes()});
  }
  return report;
}

}  // namespace farheap::server
