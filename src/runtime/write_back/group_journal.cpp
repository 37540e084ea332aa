#include "runtime/write_back/group_journal.hpp"

#include <algorithm>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "protocol/wire.hpp"
#include "runtime/write_back/key_in_shard.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kPieceRecordBytes = 32 * kKiB;
/// The journal's serial number, and how many pieces it has.
constexpr std::size_t kPieceHeaderBytes = 2 * sizeof(std::uint64_t);

std::string piece_key(std::uint64_t index) {
  std::string key(sizeof index, '\0');
  protocol::store(key.data(), index);
  return key;
}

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

// It spends no credit, so that a full pool still takes overwrites and frees.
client::WriteBatch GroupJournal::write(std::span<const client::RecordRun> runs) {
  std::size_t record_bytes = 0;
  for (const client::RecordRun& run : runs) record_bytes += run.bytes;
  const std::uint64_t pieces = (record_bytes + kPieceRecordBytes - 1) / kPieceRecordBytes;

  client::WriteBatch batch(heap_, shard_count_);
  batch.is_meant_for_lost_shards = true;  // It would be written again.
  last_keys_ = 0;
  std::string piece(kPieceHeaderBytes, '\0');
  protocol::store(protocol::store(piece.data(), next_serial_++), pieces);
  std::uint64_t index = 0;
  const auto put_piece = [&](std::uint32_t step) {
    const std::string& key = written_keys_.emplace_back(key_of(index, step));
    batch.put(shard_of(kContainer, key), kContainer, key, piece, 0);
    ++last_keys_;
  };
  const auto end_piece = [&] {
    const protocol::ShardIndex own_shard = shard_of(kContainer, piece_key(index));
    std::uint32_t step = 0;
    while (step + 1 < shard_count_ && avoids((own_shard + step) % shard_count_)) ++step;
    put_piece(step);
    const auto twin =
        detours_.twin_of ? detours_.twin_of((own_shard + step) % shard_count_) : std::nullopt;
    if (twin && !avoids(*twin)) put_piece((*twin + shard_count_ - own_shard) % shard_count_);
    ++index;
    piece.resize(kPieceHeaderBytes);
  };
  for (const client::RecordRun& run : runs) {
    for (const transport::SharedBytes& part : run.pieces) {
      for (std::string_view rest = part.bytes; !rest.empty();) {
        const std::string_view some =
            rest.substr(0, kPieceHeaderBytes + kPieceRecordBytes - piece.size());
        piece.append(some);
        rest.remove_prefix(some.size());
        if (piece.size() == kPieceHeaderBytes + kPieceRecordBytes) end_piece();
      }
    }
  }
  if (index < pieces) end_piece();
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
    const std::string key = key_of(0, step);
    batch.erase(shard_of(kContainer, key), kContainer, key);
  }
  return batch;
}

std::optional<std::string> GroupJournal::find_piece(ReadPiece read_piece, std::uint64_t piece,
                                                    std::string_view header) const {
  for (std::uint32_t step = 0; step < shard_count_; ++step) {
    std::optional<std::string> found = read_piece(key_of(piece, step));
    if (found && found->starts_with(header)) return found;
  }
  return std::nullopt;
}

// A journal that had to be written again may have left a first piece in another place.
std::optional<std::string> GroupJournal::read_records(ReadPiece read_piece) const {
  for (std::uint32_t step = 0; step < shard_count_; ++step) {
    std::optional<std::string> piece = read_piece(key_of(0, step));
    if (!piece || piece->size() < kPieceHeaderBytes) continue;
    const std::string header = piece->substr(0, kPieceHeaderBytes);
    const auto pieces = protocol::load<std::uint64_t>(header.data() + sizeof(std::uint64_t));
    std::string records;
    for (std::uint64_t index = 1; piece; piece = find_piece(read_piece, index++, header)) {
      records.append(*piece, kPieceHeaderBytes);
      if (index >= pieces) return records;
    }
  }
  return std::nullopt;
}

client::WriteBatch GroupJournal::redo(ReadPiece read_piece) const {
  client::WriteBatch batch(heap_, shard_count_);
  const std::string records = read_records(read_piece).value_or("");
  for (std::string_view rest = records; !rest.empty();) {
    protocol::WriteRecord record;
    if (!record.decode_from(rest))
      throw InvalidArgument("the heap's journal of groups is malformed");
    const protocol::ShardIndex shard = shard_of(record.container, record.key);
    // The checksum is made afresh, since it covers the heap's ID and the heap may be a copy.
    record.erased ? batch.erase(shard, record.container, record.key)
                  : batch.put(shard, record.container, record.key, record.value, 0);
  }
  return batch;
}

}  // namespace farheap::runtime
