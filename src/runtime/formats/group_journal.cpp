#include "runtime/formats/group_journal.hpp"

#include <algorithm>
#include <map>
#include <numeric>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "protocol/table_footprint.hpp"
#include "protocol/wire.hpp"
#include "runtime/formats/key_in_shard.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kPieceRecordBytes = 32 * kKiB;
/// The journal's serial number, and how many pieces it or the share has.
constexpr std::size_t kPieceHeaderBytes = 2 * sizeof(std::uint64_t);
/// The rest of a serial number is its owner's epoch.
constexpr unsigned kJournalCountBits = 32;

using RunList = std::vector<const client::RecordRun*>;

std::string piece_key(std::uint64_t index) {
  std::string key(sizeof index, '\0');
  protocol::store(key.data(), index);
  return key;
}

std::string_view serial_in(std::string_view piece) {
  return piece.substr(0, sizeof(std::uint64_t));
}

std::uint64_t owner_in(std::string_view piece) {
  return protocol::load<std::uint64_t>(piece.data()) >> kJournalCountBits;
}

/// The pieces hold `preamble`, and then the records.
void cut_into_pieces(std::uint64_t serial, std::string_view preamble, const RunList& runs,
                     FunctionRef<void(std::uint64_t index, std::string_view piece)> take) {
  std::size_t bytes = preamble.size();
  for (const client::RecordRun* run : runs) bytes += run->bytes;
  const std::uint64_t pieces = (bytes + kPieceRecordBytes - 1) / kPieceRecordBytes;
  std::string piece(kPieceHeaderBytes, '\0');
  protocol::store(protocol::store(piece.data(), serial), pieces);
  std::uint64_t index = 0;
  const auto append = [&](std::string_view rest) {
    while (!rest.empty()) {
      const std::string_view some =
          rest.substr(0, kPieceHeaderBytes + kPieceRecordBytes - piece.size());
      piece.append(some);
      rest.remove_prefix(some.size());
      if (piece.size() != kPieceHeaderBytes + kPieceRecordBytes) continue;
      take(index++, piece);
      piece.resize(kPieceHeaderBytes);
    }
  };
  append(preamble);
  for (const client::RecordRun* run : runs) {
    for (const transport::SharedBytes& part : run->pieces) append(part.bytes);
  }
  if (index < pieces) take(index, piece);
}

/// What `first` and the other pieces hold, if `find` gives each of those with the same header.
std::optional<std::string> join_pieces(
    std::string_view first,
    FunctionRef<std::optional<std::string>(std::uint64_t index, std::string_view header)> find) {
  const std::string_view header = first.substr(0, kPieceHeaderBytes);
  const auto pieces = protocol::load<std::uint64_t>(header.data() + sizeof(std::uint64_t));
  std::string joined(first.substr(kPieceHeaderBytes));
  for (std::uint64_t index = 1; index < pieces; ++index) {
    const std::optional<std::string> piece = find(index, header);
    if (!piece) return std::nullopt;
    joined.append(*piece, kPieceHeaderBytes);
  }
  return joined;
}

std::optional<std::string> read_matching(const GroupJournal::Remains& remains, std::string_view key,
                                         std::string_view prefix = {}) {
  std::optional<std::string> piece = remains.read_piece(key);
  if (piece && (piece->size() < kPieceHeaderBytes || !piece->starts_with(prefix))) piece.reset();
  return piece;
}

/// A journal's first record erases a key that never exists, and that holds the epoch of the
/// heap's record. Release 0.3 applies that harmlessly, and writes none.
std::string stamp_key(std::uint64_t epoch) { return "o" + piece_key(epoch); }

bool is_stamped_before(std::string_view records, std::uint64_t epoch) {
  protocol::WriteRecord first;
  return first.decode_from(records) && first.container == GroupJournal::kContainer &&
         first.key.size() == stamp_key(0).size() &&
         protocol::load<std::uint64_t>(first.key.data() + 1) < epoch;
}

/// A share starts with a bit for each shard.
std::size_t shard_bits_bytes(std::uint32_t shard_count) { return (shard_count + 7) / 8; }

}  // namespace

protocol::ShardIndex GroupJournal::shard_of(protocol::ContainerId container,
                                            std::string_view key) const {
  return protocol::shard_of(protocol::key_hash(protocol::container_seed(heap_, container), key),
                            shard_count_);
}

bool GroupJournal::avoids(protocol::ShardIndex shard) const {
  return detours_.avoids && detours_.avoids(shard);
}

std::string GroupJournal::key_of(std::uint64_t piece, std::uint32_t step) const {
  std::string own = piece_key(piece);
  if (step == 0) return own;
  return key_in_shard(protocol::container_seed(heap_, kContainer), own,
                      (shard_of(kContainer, own) + step) % shard_count_, shard_count_);
}

std::string GroupJournal::share_key(std::uint64_t piece, protocol::ShardIndex shard) const {
  return key_in_shard(protocol::container_seed(heap_, kContainer), "s" + piece_key(piece), shard,
                      shard_count_);
}

std::uint64_t GroupJournal::serial() const { return owner_ << kJournalCountBits | journals_; }

protocol::JournalFootprint GroupJournal::footprint(std::size_t record_bytes) {
  // Enough for a piece's key and header, and a share's list of shards.
  constexpr std::size_t kFramingBytes = 192;
  constexpr std::uint64_t kPieceBytes = protocol::footprint(kFramingBytes, kPieceRecordBytes);
  return {.copy_bytes = record_bytes * kPieceBytes / kPieceRecordBytes,
          .piece_bytes = kPieceBytes,
          .bytes_per_shard = protocol::footprint(kFramingBytes, 0) + protocol::kTableFootprint};
}

// It names no charge, since the same room serves one journal after another.
client::WriteBatch GroupJournal::write(std::span<const client::RecordRun> runs) {
  ++journals_;
  has_shares_ = false;
  const auto has_others = [this](const auto& run) {
    return detours_.spare_of(run.shard).has_value();
  };
  if (detours_.spare_of && std::ranges::none_of(runs, has_others)) return write_shares(runs);

  client::WriteBatch batch(heap_, shard_count_);
  batch.is_meant_for_lost_shards = true;  // It would be written again.
  last_keys_ = 0;
  client::WriteBatch stamp(heap_, shard_count_);
  stamp.erase(0, kContainer, stamp_key(record_epoch_ ? record_epoch_() : 0));
  const std::vector<client::RecordRun> stamp_runs = stamp.take_runs();
  RunList all{&stamp_runs.front()};
  for (const client::RecordRun& run : runs) all.push_back(&run);
  cut_into_pieces(serial(), {}, all, [&](std::uint64_t index, std::string_view piece) {
    const auto put_piece = [&](std::uint32_t step) {
      const std::string& key = written_keys_.emplace_back(key_of(index, step));
      batch.put(shard_of(kContainer, key), kContainer, key, piece, 0);
      ++last_keys_;
    };
    const protocol::ShardIndex own_shard = shard_of(kContainer, piece_key(index));
    std::uint32_t step = 0;
    while (step + 1 < shard_count_ && avoids((own_shard + step) % shard_count_)) ++step;
    put_piece(step);
    const auto spare =
        detours_.spare_of ? detours_.spare_of((own_shard + step) % shard_count_) : std::nullopt;
    if (spare && !avoids(*spare)) put_piece((*spare + shard_count_ - own_shard) % shard_count_);
  });
  return batch;
}

client::WriteBatch GroupJournal::write_shares(std::span<const client::RecordRun> runs) {
  if (std::exchange(has_shares_, true)) return {heap_, shard_count_};
  std::map<protocol::ShardIndex, RunList> shares;
  std::string shard_bits(shard_bits_bytes(shard_count_), '\0');
  for (const client::RecordRun& run : runs) {
    shares[run.shard].push_back(&run);
    shard_bits[run.shard / 8] = static_cast<char>(shard_bits[run.shard / 8] | 1 << run.shard % 8);
  }
  // All that the batch writes to may be lost with the journal, and come back.
  for (protocol::ShardIndex shard = 0; shard < shard_count_; ++shard) shares.try_emplace(shard);
  while (first_share_keys_.size() < shares.size()) {
    first_share_keys_.push_back(share_key(0, first_share_keys_.size()));
  }
  client::WriteBatch batch(heap_, shard_count_);
  batch.is_meant_for_lost_shards = true;
  for (const auto& [shard, share] : shares) {
    cut_into_pieces(serial(), shard_bits, share, [&](std::uint64_t index, std::string_view piece) {
      written_keys_.push_back(index == 0 ? first_share_keys_[shard] : share_key(index, shard));
      batch.put(shard, kContainer, written_keys_.back(), piece, 0);
    });
  }
  last_keys_ = 0;
  return batch;
}

bool GroupJournal::must_write_again() const {
  return std::ranges::any_of(std::span(written_keys_).last(last_keys_),
                             [this](const auto& key) { return avoids(shard_of(kContainer, key)); });
}

client::WriteBatch GroupJournal::erase() {
  client::WriteBatch batch(heap_, shard_count_);
  batch.is_meant_for_lost_shards = true;
  for (const std::string& key : std::exchange(written_keys_, {})) {
    batch.erase(shard_of(kContainer, key), kContainer, key);
  }
  last_keys_ = 0;
  return batch;
}

client::WriteBatch GroupJournal::cancel_all() const {
  client::WriteBatch batch(heap_, shard_count_);
  batch.is_meant_for_lost_shards = true;
  for (std::uint32_t step = 0; step < shard_count_; ++step) {
    for (const std::string& key : {key_of(0, step), share_key(0, step)}) {
      batch.erase(shard_of(kContainer, key), kContainer, key);
    }
  }
  return batch;
}

// A journal that had to be written again may have left a first piece in another place.
std::optional<std::string> GroupJournal::read_journal(const Remains& remains) const {
  for (std::uint32_t first_step = 0; first_step < shard_count_; ++first_step) {
    const std::optional<std::string> first = read_matching(remains, key_of(0, first_step));
    if (!first) continue;
    const bool is_kept = remains.is_kept_after(owner_in(*first));
    const std::uint32_t steps = is_kept ? shard_count_ : 1;
    if (first_step >= steps) continue;
    const auto find = [&](std::uint64_t index, std::string_view header) {
      std::optional<std::string> piece;
      for (std::uint32_t step = 0; step < steps && !piece; ++step) {
        piece = read_matching(remains, key_of(index, step), header);
      }
      return piece;
    };
    std::optional<std::string> records = join_pieces(*first, find);
    if (records && (is_kept || !is_stamped_before(*records, remains.last_move))) return records;
  }
  return std::nullopt;
}

std::optional<std::string> GroupJournal::read_share(const Remains& remains,
                                                    protocol::ShardIndex shard,
                                                    std::string_view serial) const {
  const std::optional<std::string> first = read_matching(remains, share_key(0, shard), serial);
  if (!first) return std::nullopt;
  return join_pieces(*first, [&](std::uint64_t index, std::string_view header) {
    return read_matching(remains, share_key(index, shard), header);
  });
}

// If a sound shard lacks its share, either no copy was sent or all were saved.
GroupJournal::Shares GroupJournal::read_shares(const Remains& remains) const {
  const std::size_t bits_bytes = shard_bits_bytes(shard_count_);
  std::optional<std::string> any;
  for (protocol::ShardIndex shard = 0; shard < shard_count_ && !any; ++shard) {
    any = read_matching(remains, share_key(0, shard));
    if (any &&
        (any->size() < kPieceHeaderBytes + bits_bytes || !remains.is_kept_after(owner_in(*any)))) {
      any.reset();
    }
  }
  if (!any) return {};
  // Releases up to 0.6 wrote such shares for a heap on one pair of servers.
  const bool lists_none = any->find_first_not_of('\0', kPieceHeaderBytes) == std::string::npos;
  Shares shares;
  for (protocol::ShardIndex shard = 0; shard < shard_count_; ++shard) {
    if (lists_none && remains.is_lost(shard)) shares.lost.push_back(shard);
    if (((*any)[kPieceHeaderBytes + (shard / 8)] >> shard % 8 & 1) == 0) continue;
    const std::optional<std::string> share = read_share(remains, shard, serial_in(*any));
    if (!share && !remains.is_lost(shard)) return {};
    if (share) {
      shares.records.append(*share, bits_bytes);
    } else {
      shares.lost.push_back(shard);
    }
  }
  return shares;
}

std::vector<protocol::ShardIndex> GroupJournal::shards_in_doubt(const Remains& remains) const {
  if (read_journal(remains)) return {};
  std::vector<protocol::ShardIndex> all(shard_count_);
  std::iota(all.begin(), all.end(), 0);
  // With no sound shard, nothing can show that no batch was under way.
  return std::ranges::all_of(all, remains.is_lost) ? all : read_shares(remains).lost;
}

std::string GroupJournal::records(const Remains& remains) const {
  std::optional<std::string> found = read_journal(remains);
  return found ? std::move(*found) : read_shares(remains).records;
}

void GroupJournal::for_each_write(std::string_view records,
                                  FunctionRef<void(const protocol::WriteRecord&)> visit) {
  while (!records.empty()) {
    protocol::WriteRecord record;
    if (!record.decode_from(records))
      throw InvalidArgument("the heap's journal of groups is malformed");
    if (record.container != kContainer) visit(record);  // Or else it is the stamp.
  }
}

client::WriteBatch GroupJournal::redo(const Remains& remains) const {
  client::WriteBatch batch(heap_, shard_count_);
  for_each_write(records(remains), [&](const protocol::WriteRecord& record) {
    const protocol::ShardIndex shard = shard_of(record.container, record.key);
    // The checksum is made afresh, since it covers the heap's ID and the heap may be a copy.
    record.erased ? batch.erase(shard, record.container, record.key)
                  : batch.put(shard, record.container, record.key, record.value, 0);
  });
  return batch;
}

}  // namespace farheap::runtime
