#include "runtime/write_back/group_journal.hpp"

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "protocol/wire.hpp"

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

std::string GroupJournal::first_key() { return piece_key(0); }

protocol::ShardIndex GroupJournal::shard_of(protocol::ContainerId container,
                                            std::string_view key) const {
  return protocol::shard_of(protocol::key_hash(protocol::container_seed(heap_, container), key),
                            shard_count_);
}

// It spends no credit, so that a full pool still takes overwrites and frees.
client::WriteBatch GroupJournal::write(std::span<const client::RecordRun> runs) {
  std::size_t record_bytes = 0;
  for (const client::RecordRun& run : runs) record_bytes += run.bytes;
  pieces_ = (record_bytes + kPieceRecordBytes - 1) / kPieceRecordBytes;

  client::WriteBatch batch(heap_, shard_count_);
  std::string piece(kPieceHeaderBytes, '\0');
  protocol::store(protocol::store(piece.data(), next_serial_++), pieces_);
  std::uint64_t index = 0;
  const auto end_piece = [&] {
    const std::string key = piece_key(index++);
    batch.put(shard_of(kContainer, key), kContainer, key, piece, 0);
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
  if (index < pieces_) end_piece();
  return batch;
}

client::WriteBatch GroupJournal::erase() const {
  client::WriteBatch batch(heap_, shard_count_);
  for (std::uint64_t index = 0; index < pieces_; ++index) {
    const std::string key = piece_key(index);
    batch.erase(shard_of(kContainer, key), kContainer, key);
  }
  return batch;
}

client::WriteBatch GroupJournal::redo(ReadPiece read_piece) const {
  client::WriteBatch batch(heap_, shard_count_);
  std::string header;
  std::string records;
  for (std::uint64_t index = 0, pieces = 1; index < pieces; ++index) {
    const std::optional<std::string> piece = read_piece(piece_key(index));
    if (!piece || piece->size() < kPieceHeaderBytes || !piece->starts_with(header)) return batch;
    header = piece->substr(0, kPieceHeaderBytes);
    pieces = protocol::load<std::uint64_t>(header.data() + sizeof(std::uint64_t));
    records.append(*piece, kPieceHeaderBytes);
  }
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
