// Finds resident entries, and fetches in progress, by hash. A remote object has no slot.
//
// All that concerns one hash is in one cache line, its home bucket: the slots, the lock that guards
// them, and the ghosts of objects that have left. A full bucket spills into the next ones. Slots
// never shift, so a lookup takes no lock.
//
// The table is cut into partitions, which are resized one at a time within memory that stays
// mapped. A lookup may then miss an entry, but finds only zeroes or slots that are valid.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/mapping.hpp"
#include "base/spin_lock.hpp"
#include "runtime/memory/entry.hpp"
#include "runtime/memory/ghosts.hpp"
#include "runtime/memory/hazards.hpp"

// ThreadSanitizer would take a vector load of slots for a race.
#if defined(__has_feature)
#if __has_feature(thread_sanitizer)
#define FARHEAP_SCALAR_INDEX
#endif
#endif
#if !defined(__x86_64__) || defined(__SANITIZE_THREAD__)
#define FARHEAP_SCALAR_INDEX
#else
#include <emmintrin.h>
#endif

namespace farheap::runtime {

class Index {
 public:
  /// 24 bits of the hash, a bit that marks a fetch, and an entry's offset or a fetch's number. If
  /// offsets leave room, three bits above them give the entry's rough length.
  using Slot = std::atomic<std::uint64_t>;
  static constexpr std::uint32_t kBucketSlots = 7;
  static constexpr std::uint32_t kMinPartitionBuckets = 16;

  struct alignas(kCacheLineBytes) Bucket {
    static constexpr std::uint8_t kCountless = 255;
    void count_spilled(int change) {
      std::uint8_t count = spilled.load(std::memory_order_relaxed);
      while (count != kCountless &&
             !spilled.compare_exchange_weak(count, static_cast<std::uint8_t>(count + change))) {
      }
    }

    /// Guards every slot whose hash has its home here, wherever that slot is, and the
    /// filling of this bucket's empty ones.
    SpinLock lock;
    /// How many entries found this bucket full, and lie beyond it. Once it is `kCountless`, it
    /// stays so until the partition is moved.
    std::atomic<std::uint8_t> spilled;
    Ghosts ghosts;
    std::array<Slot, kBucketSlots> slots;
  };

 private:
  struct Table {
    Bucket* after(Bucket* bucket) const { return ++bucket == buckets + size ? buckets : bucket; }
    Bucket* home(std::uint64_t tag) const { return buckets + (tag * size >> kTagBits); }

    Bucket* buckets;
    std::uint32_t size;
  };

 public:
  /// The slots of one hash, locked.
  class Locked {
   public:
    Locked(Index& index, std::uint64_t hash) : index_(index), hash_(hash) {
      while (!try_lock()) [[unlikely]]
        index_.wait_for_thaw(hash_);
    }
    Locked(const Locked&) = delete;
    Locked& operator=(const Locked&) = delete;
    ~Locked() { home_->lock.unlock(); }

    /// Returns the first slot of this hash whose content `matches` accepts, or null.
    template <class Matches>
    Slot* find(Matches matches) const {
      return probe(table_, hash_, [&](Slot&, std::uint64_t content) { return matches(content); });
    }
    Slot* find_content(std::uint64_t content) const {
      return find([&](std::uint64_t other) { return other == content; });
    }
    /// The entry must be in the index.
    Slot& slot_of(const Entry& entry) const;
    /// False if there is no room near, and the index must grow first.
    [[nodiscard]] bool insert(std::uint64_t content) {
      return try_fill(*home_, content) || spill(content);
    }
    void erase(Slot& slot) {
      slot.store(0, std::memory_order_release);
      const auto* own = reinterpret_cast<const Bucket*>(  // NOLINT(*-int-to-ptr)
          reinterpret_cast<std::uintptr_t>(&slot) & ~(sizeof(Bucket) - 1));
      for (Bucket* passed = home_; passed != own; passed = table_.after(passed))
        passed->count_spilled(-1);
    }
    Ghosts& ghosts() const { return home_->ghosts; }

   private:
    static bool try_fill(Bucket& locked, std::uint64_t content) {
      const unsigned empty = slots_with(locked, 0);
      if (empty == 0) return false;
      locked.slots[static_cast<std::size_t>(std::countr_zero(empty))].store(
          content, std::memory_order_release);
      return true;
    }
    bool spill(std::uint64_t content);
    bool try_lock() {
      const std::atomic<std::uint64_t>& word = index_.tables_[index_.partition_of(hash_)];
      const std::uint64_t packed = word.load(std::memory_order_acquire);
      if ((packed & kFrozen) != 0) return false;
      table_ = index_.unpack(packed);
      home_ = table_.home(tag_of(hash_));
      home_->lock.lock();
      if (word.load(std::memory_order_acquire) == packed) return true;
      home_->lock.unlock();
      return false;
    }

    Index& index_;
    std::uint64_t hash_;
    Table table_{};
    Bucket* home_ = nullptr;
  };

  /// Entries lie within `memory`.
  Index(std::span<char> memory, std::size_t budget_bytes);

  std::uint64_t content_of(const Entry& entry, std::uint64_t hash) const {
    return tag_of(hash) << kTagShift | (length_class_of(entry) << kLengthShift & ~offset_mask_) |
           static_cast<std::uint64_t>(entry.start() - base_) / Entry::kAlignment;
  }
  /// The hash's low 24 bits, with the lowest set.
  static std::uint64_t tag_in(std::uint64_t content) { return content >> kTagShift; }
  static std::uint64_t content_of_fetch(std::uint32_t fetch, std::uint64_t hash) {
    return tag_of(hash) << kTagShift | kFetchBit | fetch;
  }
  static bool is_fetch(std::uint64_t content) { return (content & kFetchBit) != 0; }
  static std::uint32_t fetch_of(std::uint64_t content) {
    return static_cast<std::uint32_t>(content);
  }
  Entry* entry_of(std::uint64_t content) const {
    return reinterpret_cast<Entry*>(base_ + ((content & offset_mask_) * Entry::kAlignment) +
                                    Entry::kStartOffset);
  }
  Whereabouts whereabouts_of(std::uint64_t content) const {
    return {entry_of(content), kLengths[(content & ~offset_mask_) >> kLengthShift & 7U]};
  }

  /// Finds the entry that `matches` accepts, and leaves it in `hazard`. The caller clears that,
  /// found or not.
  template <class Matches>
  [[gnu::always_inline]] Entry* protect_if(std::uint64_t hash, HazardSlot& hazard,
                                           Matches matches) const {
    Entry* entry = nullptr;
    const Slot* found = probe(table_of(hash), hash, [&](const Slot& slot, std::uint64_t content) {
      entry = protect(slot, content, hazard);
      return entry != nullptr && matches(*entry);
    });
    return found != nullptr ? entry : nullptr;
  }
  [[gnu::always_inline]] Entry* protect(std::uint64_t hash, SpaceIndex space, std::string_view key,
                                        HazardSlot& hazard) const {
    return protect_if(hash, hazard, [&](const Entry& entry) { return entry.is(space, key); });
  }
  /// The same for the entry that is very likely this key's. The caller compares the key.
  [[gnu::always_inline]] Entry* protect_likely(std::uint64_t hash, HazardSlot& hazard) const {
    std::uint64_t first = 0;
    const Slot* slot = probe(table_of(hash), hash, [&](const Slot&, std::uint64_t content) {
      return (first = content) != 0;
    });
    return slot != nullptr ? protect(*slot, first, hazard) : nullptr;
  }
  /// The content of a slot that is very likely this key's, or zero. No key is compared.
  std::uint64_t peek(std::uint64_t hash) const {
    std::uint64_t first = 0;
    probe(table_of(hash), hash,
          [&](const Slot&, std::uint64_t content) { return (first = content) != 0; });
    return first;
  }
  /// The slot of one bucket that is likeliest to be this key's, with no branch on what it holds.
  static const Slot& likeliest_in(const Bucket& bucket, std::uint64_t hash) {
    constexpr unsigned kLastSlot = 1U << (kBucketSlots - 1);
    return bucket.slots[static_cast<std::size_t>(
        std::countr_zero(slots_with(bucket, tag_of(hash)) | kLastSlot))];
  }
  /// Null unless a slot, in any bucket, has this hash's tag.
  const Slot* likely_slot(std::uint64_t hash) const {
    return probe(table_of(hash), hash, [](const Slot&, std::uint64_t) { return true; });
  }
  static bool is_entry_for(std::uint64_t content, std::uint64_t hash) {
    return content >> (kTagShift - 1) == tag_of(hash) << 1;
  }
  /// Protects the entry of a slot, if the slot still has this content.
  Entry* protect_again(const Slot& slot, std::uint64_t content, HazardSlot& hazard) const {
    return protect(slot, content, hazard);
  }
  bool contains(std::uint64_t hash, std::uint64_t content) const {
    return probe(table_of(hash), hash,
                 [&](const Slot&, std::uint64_t other) { return other == content; }) != nullptr;
  }
  const Bucket& home_of(std::uint64_t hash) const { return *table_of(hash).home(tag_of(hash)); }
  void prefetch(std::uint64_t hash) const { prefetch_for_read(&home_of(hash)); }
  void prefetch_change(std::uint64_t hash) const { prefetch_for_write(&home_of(hash)); }

  Ghosts& ghosts_of(std::uint64_t hash) const { return table_of(hash).home(tag_of(hash))->ghosts; }

  /// For the holder of the entry's write lock.
  void replace(std::uint64_t hash, const Entry& old_entry, const Entry& new_entry);
  /// Visits each entry with its partition frozen, so `visit` must not use the index.
  void for_each(std::size_t partition, FunctionRef<void(Entry&)> visit);
  /// The same with no lock, so an entry that moves meanwhile may be left out or come twice.
  void glance_at(std::size_t partition, HazardSlot& hazard,
                 FunctionRef<void(const Entry&)> visit) const;
  std::size_t partitions() const { return tables_.size(); }
  std::size_t partition_of(std::uint64_t hash) const { return hash >> kTagBits & partition_mask_; }

  /// Roughly, while the partitions are being moved.
  std::size_t slots() const { return partitions() * table_of(0).size * kBucketSlots; }
  /// Whether an insert has had to go far since the last call.
  bool take_crowded() { return is_crowded() && crowded_.exchange(false); }
  bool is_crowded() const { return crowded_.load(std::memory_order_relaxed); }
  /// The share of slots in use, from a sample.
  double load() const { return load_of(16, partitions() / 16); }
  /// The same in the partitions that a growth moves last.
  double load_of_first() const { return load_of(4, 1); }

  /// The rest are for the one thread at a time that resizes the table.
  std::uint32_t most_partition_buckets() const { return most_partition_buckets_; }
  /// Gives a partition this many buckets, or more if it needs them, but then no more than it has.
  /// No other partition may lie there. Returns the bucket after its last.
  std::size_t move(std::size_t partition, std::size_t first_bucket, std::uint32_t buckets);
  /// Makes the buckets up to `end` usable, and faults in those from `first`.
  void prepare(std::size_t first, std::size_t end);
  /// Gives back the memory from this bucket on.
  void release_from(std::size_t first) const;

 private:
  static constexpr int kTagShift = 40;
  static constexpr int kTagBits = 24;
  static constexpr std::uint64_t kFetchBit = std::uint64_t{1} << (kTagShift - 1);
  static constexpr int kLengthShift = kTagShift - 4;
  /// In a partition's word: its slots must not change.
  static constexpr std::uint64_t kFrozen = std::uint64_t{1} << (kTagBits - 1);
  /// Class 0 stands for an unknown length.
  static constexpr std::array<std::uint16_t, 8> kLengths = {
      Whereabouts::kUsualBytes, 48, 112, 192, 288, 400, 560, Whereabouts::kMostBytes};

  static std::uint64_t length_class_of(const Entry& entry) {
    const std::size_t bytes = entry.bytes();
    std::uint64_t length_class = 1;
    for (std::size_t i = 1; i + 1 < kLengths.size(); ++i)
      length_class += bytes > kLengths[i] ? 1 : 0;
    return length_class;
  }
  // The pool's shards take the hash's top bits. A tag is never that of an empty slot.
  static std::uint64_t tag_of(std::uint64_t hash) { return (hash & ((1U << kTagBits) - 1)) | 1U; }
  Table unpack(std::uint64_t packed) const {
    return {first_bucket_ + (packed >> kTagBits),
            static_cast<std::uint32_t>(packed & (kFrozen - 1))};
  }
  Table table_of(std::uint64_t hash) const {
    return unpack(tables_[partition_of(hash)].load(std::memory_order_acquire));
  }

  [[gnu::always_inline]] Entry* protect(const Slot& slot, std::uint64_t content,
                                        HazardSlot& hazard) const {
    if (is_fetch(content)) return nullptr;
    Entry* entry = entry_of(content);
    // Otherwise the value's first cache miss would start only once the header's was over.
    prefetch_for_read(entry->start() + kCacheLineBytes);
    hazard.exchange(entry);
    return slot.load() == content ? entry : nullptr;
  }
  /// A bit for each slot that has this tag. Zero gives the empty ones.
  [[gnu::always_inline]] static unsigned slots_with(const Bucket& bucket, std::uint64_t tag) {
#ifdef FARHEAP_SCALAR_INDEX
    unsigned bits = 0;
#pragma GCC unroll 7
    for (std::uint32_t at = 0; at < kBucketSlots; ++at) {
      bits |= static_cast<unsigned>(bucket.slots[at].load(std::memory_order_relaxed) >> kTagShift ==
                                    tag)
              << at;
    }
    return bits;
#else
    // The bucket is eight words, of which the first is no slot. A tag lies in a word's upper half.
    const auto compare_four = [&](std::size_t first_word) {
      const float* halves = reinterpret_cast<const float*>(&bucket) + (2 * first_word);
      const __m128 uppers =
          _mm_shuffle_ps(_mm_load_ps(halves), _mm_load_ps(halves + 4), _MM_SHUFFLE(3, 1, 3, 1));
      return _mm_cmpeq_epi32(_mm_srli_epi32(_mm_castps_si128(uppers), kTagShift - 32),
                             _mm_set1_epi32(static_cast<int>(tag)));
    };
    const __m128i equal = _mm_packs_epi32(compare_four(0), compare_four(4));
    return static_cast<unsigned>(_mm_movemask_epi8(_mm_packs_epi16(equal, _mm_setzero_si128()))) >>
           1;
#endif
  }
  template <class Matches>
  [[gnu::always_inline]] static Slot* probe(Table table, std::uint64_t hash, Matches matches) {
    const std::uint64_t tag = tag_of(hash);
    Bucket* bucket = table.home(tag);
    for (std::uint32_t steps = table.size; steps != 0; --steps, bucket = table.after(bucket)) {
      for (unsigned bits = slots_with(*bucket, tag); bits != 0; bits &= bits - 1) {
        Slot& slot = bucket->slots[static_cast<std::size_t>(std::countr_zero(bits))];
        const std::uint64_t content = slot.load(std::memory_order_acquire);
        if (content >> kTagShift == tag && matches(slot, content)) return &slot;
      }
      if (bucket->spilled.load(std::memory_order_relaxed) == 0) break;
    }
    return nullptr;
  }
  double load_of(std::size_t count, std::size_t stride) const;
  Table freeze(std::size_t partition);
  void thaw(std::size_t partition, Table table);
  void wait_for_thaw(std::uint64_t hash) const;
  void list_contents(Table table, std::vector<std::uint64_t>& contents) const;

  char* base_;
  std::uint64_t offset_mask_;
  std::vector<std::atomic<std::uint64_t>> tables_;  // The first bucket's number, and the size.
  std::size_t partition_mask_;
  std::uint32_t most_partition_buckets_;
  Mapping memory_;
  OpenRange open_{memory_};
  Bucket* first_bucket_;

  alignas(kCacheLineBytes) std::atomic<bool> crowded_{false};
  alignas(kCacheLineBytes) std::vector<std::uint64_t> moving_;
};

static_assert(sizeof(Index::Bucket) == kCacheLineBytes);

}  // namespace farheap::runtime
