# A large team splits into crews, where the field is cheap to load again

The figures follow once the larger runs are made.
