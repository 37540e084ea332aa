farheap_refuses("FARHEAP_ENUM.*AsBytes" PLAIN_ENUM ENUM_BEHIND_POINTERS ENUM_BEHIND_VOUCHED_CLASS
                ENUM_WITH_UNUSED_CODEC)
farheap_refuses("kFarheapFields.*AsBytes" PRIVATE_FIELDS DERIVED_STRUCT ADDRESS_IN_UNION)
farheap_refuses("cannot see the names" BIT_FIELDS)
farheap_refuses("only declared" INCOMPLETE_TARGET)
farheap_refuses("for_each_owned" HIDDEN_OWNER)
farheap_refuses("raw pointer" ATOMIC_ADDRESS)
farheap_refuses("needs both of these" DECODES_A_STRING ENCODES_INTO_A_COPY PRIVATE_CODEC)
farheap_refuses("always stored as its characters" CODEC_OF_STRING)
