# `lost+found` in `index` prevented a start

An independent tester of storage found it: `storage/test_index_subdirectory_blocks_start.py`. The store removed every name in `index` that was no usable run. It now removes only names of runs and of their temporary files, at no cost. The test is the store's `restore::unknown_names_in_the_index_directory_are_kept`.

An independent tester of the store found the same in `sections`, at a first start (`storage/test_sections_subdirectory_blocks_start.py`). Both readers of that directory now use `list_sections`. The test, `unknown_names_in_the_subdirectories_are_kept`, covers all four subdirectories.
